package judge

import (
	"slices"
	"strings"

	"tutti/check/record"
)

// The check releases or settles only jobs that a listing has just shown as held in doubt, once the
// faults are over. So by the first of these rules, every other job has finished unaided.
var (
	realHold   = newRule(holds, "a job is held in doubt only for a fault in its own attempt, and only until word can have settled that")
	noVerdict  = newRule(holds, "a no_requeue job does not end by itself while its script's machine is silent")
	asSettled  = newRule(holds, "a job that has been settled ends so")
	notLetDown = newRule(arrays, "a dependent is let down only once a job that it awaits has ended")
)

func (t *trial) judgeHoldInDoubt(call *record.Call, j *job) {
	t.check(realHold, j.mayBeHeld().touch(call.Sent, call.Back) || t.notesLost(j, j.end.Submitted), "%v was held in doubt at %.2f", j, call.Sent)
}

// mayBeHeld gives the times at which nobody may have known whether a job had completed, if that holds it.
func (t *trial) mayBeHeld(j *job) (all spans) {
	// A job that may be requeued has nothing to lose until its scripts have exited with 0.
	matters := never
	if j.NoRequeue {
		matters = j.end.Submitted
	}
	for _, a := range j.attempts {
		followsCompletion := !j.NoRequeue && matters != never
		if j.completed(a) {
			matters = min(matters, a.to)
		}
		switch {
		case followsCompletion && t.spoilt(j, a), t.twoReadings(j, a):
			all = append(all, span{a.launch, never})
		case matters != never && t.spoilt(j, a):
			all = append(all, t.doubtOf(j, a))
		default:
			all = append(all, t.unsought(j, a)...)
		}
	}
	return union(all, t.doubtedTries(j, matters))
}

// doubtOf is the time for which a spoilt attempt's end may be in doubt. Where a silence alone spoilt it,
// word settles that, unless its scripts exited with 0 after the rest of it may have been stopped.
func (t *trial) doubtOf(j *job, a *attempt) span {
	own := t.agentsIn(j, a)
	if t.during(lost, own...).touch(a.launch, union(j.cut, t.during(out, own...)).deadline(a.to, 1)) || j.completed(a) && t.partlyStarted(j, a) {
		return span{a.launch, never}
	}
	stopped := a.givenUp()
	if !j.whole(a) || t.partlyStarted(j, a) {
		stopped = a.launch
	} else if j.Workflow() {
		stopped = a.launch + shortLease
	}
	if j.completed(a) && !a.scriptsOverBy(stopped) {
		return span{stopped, never}
	}
	return span{stopped, union(j.cut, t.during(out, own...)).passed(a.to) + notice}
}

// unsought gives the times at which an attempt had been given up, and no machine of a script's cluster was in touch to look for its receipt.
func (t *trial) unsought(j *job, a *attempt) (all spans) {
	for _, script := range a.scripts {
		if script.Nodes == nil || a.givenUp() == never {
			continue
		}
		agent := t.agentOf(script)
		blind := spans{{a.givenUp(), never}}
		for _, other := range t.agents[groupOf(agent)] {
			blind = blind.during(t.during(out, other))
		}
		for _, s := range blind.longer(lookPatience) {
			all = append(all, span{s.from + lookPatience, j.cut.passed(s.to) + notice})
		}
	}
	return all
}

// twoReadings reports whether a piece on Slurm may have come to an end that neither its pilot nor Slurm could explain to the bridge.
func (t *trial) twoReadings(j *job, a *attempt) bool {
	return t.slurmFailing(j).touch(a.launch, a.to) && t.during(apart, record.Bridged).touch(a.launch, a.to)
}

// doubtedTries gives the times at which it may be unknown whether a try began that came after some time, and left no note.
// An agent must have failed since then, and been away as the job was requeued. Unless it forgot, its return settles that.
func (t *trial) doubtedTries(j *job, since float64) (all spans) {
	for _, event := range j.end.History {
		if !strings.HasPrefix(event.Text, "requeued") || event.At < since {
			continue
		}
		noted := slices.ContainsFunc(j.attempts, func(a *attempt) bool { return since <= a.to && a.launch <= event.At })
		for _, agent := range t.agentsOf(j.Clusters()) {
			for _, s := range union(t.during(out, agent), t.during(lost, agent)) {
				heard := j.cut.passed(s.to) + notice
				if noted || s.from < since-notice || event.At < s.from || heard < event.At {
					continue
				}
				if t.during(lost, agent).touch(s.from, s.to) {
					heard = never
				}
				all = append(all, span{event.At - slack, heard})
			}
		}
		since = event.At
	}
	return all
}

// judgeVerdict allows an end that another script had decided, or a person.
func (t *trial) judgeVerdict(j *job) {
	if !j.NoRequeue || len(j.attempts) == 0 || !record.Finished(j.end.State) || j.end.State == record.Cancelled || t.asked(record.Settle, j, j.seenInDoubt, never) {
		return
	}
	a, guessed := j.attempts[0], false
	for _, script := range a.scripts {
		agent := t.agentOf(script)
		if declared, _ := t.declared(agent); j.seenFinished < declared && a.silent[agent].cover(min(script.Last+window, j.seenFinished), j.seenFinished) {
			// A timeout is decided at the limit, so a machine that was in touch then has told of it.
			told := j.end.State == record.Timeout && script.Term != 0 && !t.during(out, agent).touch(script.Term, script.Term)
			guessed = guessed || script.Exit == nil && script.Term == 0 || !told && a.silent[agent].touch(script.Last, script.Last)
		} else if script.Exit == nil || *script.Exit != 0 {
			return
		}
	}
	t.check(noVerdict, !guessed, "%v was %s at %.2f: %s", j, j.end.State, j.seenFinished, j.end.Reason)
}

func (t *trial) judgeSettlements() {
	for _, call := range t.calls[record.Settle] {
		if j := t.byID[call.ID]; j != nil && call.Outcome == record.OK {
			t.check(asSettled, j.end.State == record.Failed && j.end.Ended <= call.Back+slack, "%v was settled at %.2f, and is %s", j, call.Back, j.end.State)
		}
	}
}

// judgeLetDown keeps a dependent from being cancelled on a guess, as while the job that it awaits is in doubt.
func (t *trial) judgeLetDown(j *job) {
	if before := t.orders[j.After]; before != nil && j.end.State == record.Cancelled && j.firstSent(record.Cancel) > j.end.Ended+slack {
		t.check(notLetDown, slices.ContainsFunc(before.jobs, func(b *job) bool { return b.overBy(j.seenFinished) && b.seenLive < j.seenFinished }),
			"%v was cancelled by %.2f: %s", j, j.seenFinished, j.end.Reason)
	}
}
