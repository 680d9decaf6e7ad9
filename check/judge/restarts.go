package judge

import (
	"fmt"
	"slices"
	"strings"

	"tutti/check/record"
)

var (
	realRestart = newRule(restarted, "a try in which no script ran is a restart only if a fault met its start and hid that")
	oneCount    = newRule(restarted, "TUTTI_ATTEMPT, SLURM_RESTART_COUNT and the API agree")
	ownOutput   = newRule(restarted, "an output file is emptied by the first run, and by no restart")
	allRestart  = newRule(restarted, "every run after a restore is a restart")
)

// judgeRestarts leaves it to the rules on attempts that every earlier run is counted.
func (t *trial) judgeRestarts(j *job) {
	before := &attempt{launch: j.end.Submitted - slack}
	for _, a := range j.attempts {
		if unseen := a.number - before.number - 1; !t.notesLost(j, before.launch) {
			t.check(realRestart, unseen <= t.hiddenTries(j, before.launch, a.launch),
				"%v was told attempt %d at %.2f, and %d was the last to run", j, a.number, a.launch, before.number)
		}
		for _, script := range a.scripts {
			want := ""
			if a.number > 1 {
				want = fmt.Sprint(a.number - 1)
			}
			t.check(oneCount, script.RestartCount == want, "%v attempt %d had a restart count of %q", j, a.number, script.RestartCount)
			t.judgeOutput(j, before, script)
		}
		before = a
	}
	if told := j.end.Attempts - j.end.FalseStarts; j.end.State == record.Completed && len(j.attempts) > 0 && !t.notesLost(j, before.launch) {
		t.check(oneCount, told == before.number, "%v completed in attempt %d, which the API calls %d", j, before.number, told)
	}
}

// hiddenTries is the most tries between two times in which it may be unknown whether a script started.
func (t *trial) hiddenTries(j *job, from, to float64) (tries int) {
	if !j.Workflow() {
		if j.failing.touch(from, to) {
			return j.end.Attempts
		}
		return 0
	}
	agents, events := t.agentsOf(j.Clusters()), j.end.History
	gone := union(t.during(surelyOut, record.Parent), t.during(surelyApart, j.Clusters()...))
	// Tries go by their order in the history. One that is lost just before its T may be followed by an earlier T.
	for i, last := j.promiseOf(from)+1, j.promiseOf(to); i < last; i++ {
		promise := events[i]
		// No start is ordered before its arming, nor unless every agent and cluster has then said that it is ready.
		ordered := span{promise.T - arming - slack, promise.T + window}
		if promise.T == 0 || events[i+1].At < ordered.from || events[i+1].T != 0 {
			continue
		}
		// The last event before the next promise ends the try, and no later fault can hide it.
		rest := events[i+1:]
		ordered.to = min(ordered.to, rest[slices.IndexFunc(rest, func(event record.Event) bool { return event.T != 0 })-1].At+blur)
		if j.cut.longer(shortLease).touch(ordered.from, ordered.to) && !gone.cover(ordered.from, ordered.to) ||
			slices.ContainsFunc(t.faults, func(fault record.Fault) bool {
				begins := fault.From >= ordered.from || fault.Kind == record.Slow && fault.To >= ordered.from
				return strikes(fault, agents) && begins && fault.From <= ordered.to && j.failing.touch(ordered.from, ordered.to)
			}) {
			tries++
		}
	}
	return tries
}

// promiseOf finds the last event that promised a launch, or -1.
func (j *job) promiseOf(launch float64) int {
	for i, event := range slices.Backward(j.end.History) {
		if sameT(event.T, launch) {
			return i
		}
	}
	return -1
}

// judgeOutput is for a file that had something in it before the job, and to which each run adds a line.
func (t *trial) judgeOutput(j *job, before *attempt, script *record.Note) {
	if !j.OwnOutput {
		return
	}
	if script.Attempt == 1 {
		t.check(ownOutput, script.Output == 0, "%v found %d bytes in its first run", j, script.Output)
	} else if len(before.scripts) > 0 && before.scripts[0].Clock == script.Clock {
		t.check(ownOutput, script.Output > before.scripts[0].Output, "%v found %d bytes in attempt %d", j, script.Output, script.Attempt)
	}
}

// triedEarlier reports whether a job was requeued before its first run that left a note.
func (j *job) triedEarlier() bool {
	first := j.attempts[0]
	return first.number > 1 || slices.ContainsFunc(j.end.History, func(event record.Event) bool {
		return strings.HasPrefix(event.Text, "requeued") && event.At < first.launch+rounding
	})
}
