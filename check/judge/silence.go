package judge

import (
	"slices"

	"tutti/check/record"
)

var (
	notGuessed = newRule(truthful, "a job is not shown as running once one of its nodes has been silent for 5 s")
	realDoubt  = newRule(truthful, "a job is shown as unknown only near a fault")
	givesUp    = newRule(machines, "the rest of an attempt is dead 30 s after one of its nodes has been silent for 2 minutes")
	runsSoon   = newRule(machines, "a lost job runs again, or is held in doubt, within 15 minutes, or within 30 s of its node being declared dead")
	neverStood = newRule(machines, "no process stands still unless its machine does, or has had no word for ten minutes, or none for 2 minutes from schedulers or arbiters")
)

// The site's default figures, in seconds.
const (
	nodeTimeout = 120
	// A machine may freeze its jobs after fence with no word, and they run again within rerun.
	fence = 600
	rerun = 900
	// One that hears no arbiters either may do so after shortFence, unless they would not run again.
	shortFence = nodeTimeout - 5
	// By surelyFenced its scheduler knows that it has.
	surelyFenced = 780
	// An outage that lasts overlong, with its recovery, is longer than a job is promised to outlast.
	overlong = fence + recovery + 2
	// A job is held once nobody has been able to look for its receipt for lookPatience.
	lookPatience = 30
	// waking is how long a machine that was paused has to stop what is overdue.
	waking = 1
)

// waitedFor gives the times at which a scheduler may still be waiting for word from some agents.
// A no_requeue job has until its limit or its fence.
func (w *weather) waitedFor(j *job, agents ...string) spans {
	if j.NoRequeue {
		return w.awayForUpTo(max(nodeTimeout, min(j.Limit+cleanup, surelyFenced)), agents...)
	}
	return w.awayForUpTo(nodeTimeout, agents...)
}

// awayForUpTo gives the first seconds of some agents' silences. After an outage, the node timeout may be counted afresh.
func (w *weather) awayForUpTo(seconds float64, agents ...string) (all spans) {
	for _, agent := range agents {
		for _, s := range w.during(out, agent) {
			due := s.from + seconds
			for _, change := range w.during(out, groupOf(agent)) {
				if change.from <= due && change.to >= s.from {
					due = max(due, change.to+nodeTimeout)
				}
			}
			all = append(all, span{s.from, min(s.to, due+recovery)})
		}
	}
	return union(all)
}

// givenUp is the first moment at which an attempt may have been given up for a silent node, or never.
func (t *trial) givenUp(j *job, a *attempt) float64 {
	first := never
	for _, agent := range t.agentsIn(j, a) {
		for _, s := range t.during(out, agent).longer(nodeTimeout) {
			if s.from >= a.launch-notice && s.from <= t.endHeard(j, a) {
				first = min(first, s.from+nodeTimeout-unnoticed)
			}
		}
	}
	return first
}

// endHeard is when the schedulers may have been able to hear that an attempt had ended.
func (t *trial) endHeard(j *job, a *attempt) float64 {
	return union(j.cut, t.waitedFor(j, t.agentsIn(j, a)...)).deadline(a.to, 1)
}

// stopBy is when a process must be dead, after something that should stop it. The schedulers must be in reach,
// must hear the agents that have the news or give them up, and must reach the process's own.
func (t *trial) stopBy(j *job, note *record.Note, at float64, sources ...string) float64 {
	return union(j.cut, t.waitedFor(j, sources...), t.during(out, t.agentOf(note))).passed(at) + cleanup
}

// usedBy lists the agents of an attempt's processes that were alive at some time. One that completed has noted its very end.
func (t *trial) usedBy(a *attempt, at float64) (agents []string) {
	for _, note := range a.notes() {
		end := note.Last + 2*beat
		if note.Exit != nil && *note.Exit == 0 {
			end = note.Last
		}
		if note.Start <= at && at <= end {
			agents = append(agents, t.agentOf(note))
		}
	}
	return agents
}

// silences gives the times at which one of an attempt's live processes was surely out of every replica's hearing.
func (t *trial) silences(j *job, a *attempt) map[string]spans {
	all := map[string]spans{}
	for _, note := range a.notes() {
		agent := t.agentOf(note)
		for _, s := range t.when[subject{surelySilent, agent}] {
			if slices.Contains(t.usedBy(a, s.from-t.lagAt(agent, s.from)), agent) && !t.notesLost(j, a.launch) {
				all[agent] = union(all[agent], spans{s})
			}
		}
	}
	return all
}

// lagAt is how long the fault that silenced an agent at some time may have taken.
func (w *weather) lagAt(agent string, at float64) float64 {
	for _, fault := range w.faults {
		if fault.From+lag(fault) == at && strikes(fault, []string{agent}) {
			return lag(fault)
		}
	}
	return 0
}

func (t *trial) judgeGuess(j *job, call *record.Call) {
	for _, a := range slices.Backward(j.attempts) {
		if a.launch <= call.Back+window {
			for agent, silent := range a.silent {
				if t.beingStopped(a, agent, call) {
					continue
				}
				t.check(notGuessed, !silent.cover(call.Sent-window, call.Back), "%v was running at %.2f, by %s, without word from %s", j, call.Sent, call.Op, agent)
			}
			return
		}
	}
}

// beingStopped reports whether an attempt may have been given up for a silent agent, and a process elsewhere had only just ended.
func (t *trial) beingStopped(a *attempt, silent string, call *record.Call) bool {
	declared, _ := t.declared(silent)
	return min(a.givenUp(), declared) <= call.Back && slices.ContainsFunc(a.notes(), func(note *record.Note) bool {
		return t.agentOf(note) != silent && call.Sent <= note.Last+grace+leeway
	})
}

// declared is when an admin asked for an agent's machine to be taken for dead, and when that was granted.
func (t *trial) declared(agent string) (sent, granted float64) {
	for _, call := range t.calls[record.Declare] {
		if _, dead, _ := t.Locate(call.Nodes[0]); call.Outcome == record.OK && dead == agent {
			return call.Sent, call.Back
		}
	}
	return never, never
}

func (t *trial) judgeSilence(j *job) {
	for i, a := range j.attempts {
		for _, note := range a.notes() {
			t.judgeStanding(j, note)
		}
		for agent, silent := range a.silent {
			for _, s := range silent.longer(nodeTimeout + cleanup) {
				t.judgeGivingUp(j, a, agent, s)
				t.judgeRerun(j, j.attempts[i+1:], agent, s)
			}
		}
	}
}

func (t *trial) judgeStanding(j *job, note *record.Note) {
	agent := t.agentOf(note)
	unheard := union(t.during(out, agent), t.during(out, groupOf(agent))).longer(overlong)
	t.check(neverStood, note.Stood == 0 || union(t.during(frozen, agent), unheard, t.pastShortFence(j, agent)).touch(note.Start, note.Last),
		"%v stood still for %.1f s on %s", j, note.Stood, note.Nodes[0])
}

// pastShortFence gives the times at which an agent may have gone so long with no word that it has frozen a job which
// may run again. An outage of its schedulers is no such time, unless it is away too, or as many others as may be most of its arbiters.
func (t *trial) pastShortFence(j *job, agent string) (all spans) {
	if j.NoRequeue {
		return nil
	}
	cluster := groupOf(agent)
	for _, s := range union(t.during(out, agent), t.during(out, cluster)).longer(shortFence + recovery) {
		away := slices.DeleteFunc(slices.Clone(t.agents[cluster]), func(other string) bool { return !t.during(out, other).touch(s.from, s.to) })
		if slices.Contains(away, agent) || len(away) >= 2 || len(away) == 1 && len(t.agents[cluster]) <= 3 {
			all = append(all, span{s.from + shortFence, s.to})
		}
	}
	return all
}

// mayBeFenced reports whether an agent may have reached either fence of a job by some time.
func (t *trial) mayBeFenced(j *job, agent string, at float64) bool {
	return t.during(out, agent).cover(at-fence, at) || t.pastShortFence(j, agent).cover(at, at)
}

func (t *trial) judgeGivingUp(j *job, a *attempt, agent string, silence span) {
	for _, note := range a.notes() {
		if due := t.stopBy(j, note, silence.from, agent); due <= silence.to {
			t.check(givesUp, note.Last <= due, "%v had no word from %s after %.2f, and ran on %s until %.2f", j, agent, silence.from, note.Nodes[0], note.Last)
		}
	}
}

func (t *trial) judgeRerun(j *job, later []*attempt, agent string, silence span) {
	_, declared := t.declared(agent)
	due, again := min(j.cut.deadline(silence.from, rerun), j.cut.deadline(declared, cleanup)), j.end.Ended
	if len(later) > 0 {
		again = later[0].from
	}
	if declared < due && due < again && t.waitedForRoom(j, span{declared, again}) {
		due = min(silence.from+fence, j.attempts[len(j.attempts)-len(later)-1].launch+j.Limit)
	}
	t.check(runsSoon, again != 0 && again <= due || j.seenInDoubt <= due, "%v lost %s at %.2f, and next ran or ended at %.2f", j, agent, silence.from, again)
}

// ranAfter reports whether an attempt was alive after some time, but for the moment in which a machine wakes.
func (t *trial) ranAfter(a *attempt, at float64) bool {
	return slices.ContainsFunc(a.notes(), func(note *record.Note) bool {
		return note.Last > at+blur && note.Last > t.during(frozen, t.agentOf(note)).deadline(at, 0)-recovery+waking
	})
}

// standsToItsEnd reports whether a process was frozen with its machine at some time, and died as that woke.
func (t *trial) standsToItsEnd(note *record.Note, at float64) bool {
	return t.during(frozen, t.agentOf(note)).cover(at, note.Last+recovery-waking)
}

// leaseOver reports whether a young workflow's machine has been out of reach for long enough, by some time, to run its lease out.
func (t *trial) leaseOver(j *job, note *record.Note, at float64) bool {
	return j.Workflow() && union(j.cut, t.during(out, t.agentOf(note))).cover(min(at-shortLease, note.Launch+longLived), at)
}
