package judge

import (
	"slices"

	"tutti/check/record"
)

var (
	found        = newRule(truthful, "an acknowledged job is never said not to exist")
	wholeQueue   = newRule(truthful, "a listing of the queue is whole")
	wholeNodes   = newRule(truthful, "a listing of nodes is whole")
	staysOver    = newRule(truthful, "a finished job stays finished, in one state")
	notEarly     = newRule(truthful, "a job that is shown as completed has ended")
	reallyQueued = newRule(truthful, "a job that is shown as queued is not running")
	reallyRuns   = newRule(truthful, "a job that is shown as running ran within 5 s")
	realT        = newRule(truthful, "a T that is shown is in the history, and at most 4 s past")
	noMinority   = newRule(truthful, "a group without a majority does not answer")
	noGuess      = newRule(truthful, "the parent does not answer for a cluster that is out of reach")
	settled      = newRule(truthful, "no silent agent keeps a job's status back")
	wholeHistory = newRule(history, "no job is absent from both queue and history")
	wholeSlurm   = newRule(slurm, "squeue, sacct and sinfo are whole")
	failsCleanly = newRule(slurm, "a command that fails does so within 10 s, and prints nothing")
)

// judgeCall holds a call's outcome against the faults.
func (t *trial) judgeCall(call *record.Call) {
	t.judgeSpeed(call)
	t.judgeRefusal(call)
	t.judgeExpiry(call)
	if o := t.orders[call.Name]; o != nil && call.Op != record.Submit {
		t.check(found, call.Code != "not_found", "%s of job %d at %.2f: %s", call.Op, call.ID, call.Sent, call.Error)
	}
	if call.Outcome != record.OK {
		t.judgeDoubt(call)
		if call.Via == record.Slurm {
			t.check(failsCleanly, !call.Printed && call.Back-call.Sent < 10, "%s from %.2f to %.2f: %s", call.Op, call.Sent, call.Back, call.Error)
		}
		return
	}
	for _, group := range call.Groups {
		if gone := t.when[subject{surelyOut, group}]; len(gone) > 0 {
			t.check(noMinority, !gone.cover(call.Sent, call.Back), "%s answered %s at %.2f", group, call.Op, call.Sent)
		}
	}
	switch call.Op {
	case record.Queue, record.All:
		t.judgeListing(call)
		t.judgeQuota(call)
	case record.Nodes:
		t.judgeNodeListing(call)
		t.judgeService(call)
	}
}

// judgeDoubt is for a call that got no answer.
func (t *trial) judgeDoubt(call *record.Call) {
	j := t.byID[call.ID]
	if call.Op != record.Get || call.Via != record.Go || j == nil || call.Patience < failover || call.Code == record.Expired {
		return
	}
	hindered := union(j.cut, t.during(frayed, j.Clusters()...), t.during(sluggish, append(j.Clusters(), record.Parent)...))
	t.check(settled, hindered.touch(call.Sent, call.Back), "%v was not described at %.2f: %s", j, call.Sent, call.Error)
}

func (t *trial) judgeListing(call *record.Call) {
	r := wholeQueue
	if call.Via == record.Slurm {
		r = wholeSlurm
	} else if call.Op == record.All {
		r = wholeHistory
	}
	listed := map[uint64]bool{}
	for _, seen := range call.Jobs {
		listed[seen.ID] = true
	}
	if ballast := t.orders[record.BallastName]; ballast != nil && slices.Contains(call.Groups, record.Rank) {
		t.check(r, call.Ballast == ballast.Tasks, "the listing at %.2f has %d of the ballast", call.Sent, call.Ballast)
	}
	for _, j := range t.jobs {
		if j.acked < call.Sent && slices.Contains(call.Groups, j.Group()) && (call.Op == record.All && !t.mayHaveExpired(j, call.Back) || !j.overBy(call.Back)) {
			t.check(r, listed[j.end.ID], "the %s listing by %s at %.2f lacks %v", call.Op, call.Via, call.Sent, j)
		}
	}
}

// overBy reports whether a job can have been finished at some time.
func (j *job) overBy(at float64) bool {
	if !record.Finished(j.end.State) || j.end.Ended > at+slack {
		return false
	}
	return j.end.State != record.Completed || len(j.attempts) == 0 || j.attempts[len(j.attempts)-1].scriptsOverBy(at)
}

func (a *attempt) scriptsOverBy(at float64) bool {
	return !slices.ContainsFunc(a.scripts, func(script *record.Note) bool { return script.Last > at+blur })
}

// judgeAnswer holds each state in an answer against what the job was doing.
func (t *trial) judgeAnswer(call *record.Call) {
	for _, seen := range call.Jobs {
		j := t.byID[seen.ID]
		if j == nil {
			if call.Op != record.Submit && seen.ID != seen.Array && call.Op != record.Final {
				t.check(survives, false, "job %d (%s) was seen at %.2f", seen.ID, seen.Name, call.Back)
			}
			continue
		}
		if seen.InDoubt {
			t.judgeHoldInDoubt(call, j)
		}
		if t.judgeMemory(call, seen, j); seen.State == "" {
			continue
		}
		if record.Finished(seen.State) || call.Sent > j.seenFinished {
			t.check(staysOver, seen.State == j.end.State, "%v was %s at %.2f, and ended as %s", j, seen.State, call.Sent, j.end.State)
		}
		if j.survivor() {
			t.judgeSurvivorsState(j, call, seen.State)
			continue
		}
		if j.small() && seen.State != record.Unsure {
			t.judgeSmallsState(j, call, seen.State)
			continue
		}
		switch seen.State {
		case record.Completed:
			t.check(notEarly, j.overBy(call.Back), "%v was completed at %.2f", j, call.Back)
		case record.Running:
			t.check(reallyRuns, t.mayRun(j, call) || j.keptForItsUser(call), "%v was running at %.2f, by %s", j, call.Sent, call.Op)
			t.judgeReach(j, call)
			t.judgeGuess(j, call)
		case record.Unsure:
			t.check(realDoubt, j.doubts().touch(call.Sent-window, call.Back), "%v was unknown at %.2f, by %s", j, call.Sent, call.Op)
		case record.Promised:
			inHistory := slices.ContainsFunc(j.end.History, func(event record.Event) bool { return sameT(event.T, seen.T) })
			t.check(realT, inHistory && call.Sent <= seen.T+doubt+slack, "%v was promised T=%.2f at %.2f, by %s", j, seen.T, call.Sent, call.Op)
			t.judgeReach(j, call)
			fallthrough
		case record.Pending, record.Waiting:
			t.check(reallyQueued, t.mayWait(j, call), "%v was %s at %.2f, by %s", j, seen.State, call.Sent, call.Op)
		}
	}
}

func (t *trial) mayRun(j *job, call *record.Call) bool {
	for _, a := range j.attempts {
		over := a.to + window
		if j.Hetjob {
			over = j.cut.deadline(a.to, window) // Its other pieces run, and leave no note, until the parent stops them.
		}
		if call.Back >= a.launch-slack && call.Sent <= over {
			return true
		}
	}
	// A start may just have been ordered that left no note: it was cancelled at once, or a fault met it.
	unnoted := j.end.Attempts > len(j.attempts)
	return unnoted && (j.cut.onsets(window).touch(call.Sent, call.Back+window) || t.justStruck(j, call.Sent-window-unnoticed, call.Back+window)) ||
		j.firstSent(record.Cancel) < call.Back+1 || t.notesLost(j, call.Sent)
}

// justStruck reports whether a fault of an agent of a job's clusters began in some time.
func (t *trial) justStruck(j *job, from, to float64) bool {
	agents := t.agentsOf(j.Clusters())
	return slices.ContainsFunc(t.faults, func(fault record.Fault) bool { return from <= fault.From && fault.From <= to && strikes(fault, agents) })
}

// doubts gives the times at which a scheduler can have been without word of some of a job's nodes.
func (t *trial) doubts(j *job) spans {
	agents := t.agentsOf(j.Clusters())
	if n := len(j.attempts); n > 0 && n >= j.end.Attempts {
		agents = nil
		for _, a := range j.attempts {
			agents = append(agents, t.agentsIn(j, a)...)
		}
	}
	return union(j.cut, t.during(shaken, j.Clusters()...), t.during(out, agents...), t.during(lost, agents...), t.unconfirmed(j))
}

// mayWait allows a job to wait beside an attempt that has been given up, or stands frozen past its lease.
func (t *trial) mayWait(j *job, call *record.Call) bool {
	for _, a := range j.attempts {
		for _, script := range a.scripts {
			since := script.Start + blur
			if j.Workflow() {
				since = a.launch + doubt + slack
			}
			if since < call.Sent && call.Back < script.Last-blur && call.Back < a.givenUp() &&
				(!t.standsToItsEnd(script, call.Sent) || !t.leaseOver(j, script, call.Back)) {
				return false
			}
		}
	}
	return true
}

func (t *trial) judgeReach(j *job, call *record.Call) {
	if !j.Workflow() {
		return
	}
	for _, piece := range j.Pieces {
		cluster := piece.Cluster
		if piece.Or != "" {
			continue
		}
		if gone := t.when[subject{surelyApart, cluster}]; len(gone) > 0 {
			t.check(noGuess, !gone.cover(call.Sent-window, call.Back), "%v was described at %.2f, without %s", j, call.Sent, cluster)
		}
	}
}
