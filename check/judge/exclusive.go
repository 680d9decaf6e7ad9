package judge

import (
	"cmp"
	"slices"

	"tutti/check/record"
)

var (
	oneJob      = newRule(exclusive, "no two jobs' scripts or tasks share a node")
	oneAttempt  = newRule(exclusive, "attempts do not overlap, and each starts a script once")
	notAgain    = newRule(exclusive, "a completed job runs again only if a script's machine died before it could say so or was given up, or it was released")
	requeueOnly = newRule(scripts, "a job is requeued only for a failed or long silent node, a spoilt start or a lease")
)

const (
	// An outage can run a lease out only if it is at least shortLease long, and comes before the workflow is longLived.
	shortLease = 15
	longLived  = 120
)

// A tenancy is a process's use of one node.
type tenancy struct {
	*record.Note
	job *job
}

func (t *trial) judgeNodes() {
	tenants := map[string][]tenancy{}
	for _, j := range t.jobs {
		for _, a := range j.attempts {
			for _, note := range a.notes() {
				for _, node := range note.Nodes {
					if !t.swapped(j, note, node) {
						tenants[node] = append(tenants[node], tenancy{note, j})
					}
				}
			}
		}
	}
	t.judgeTenants(tenants)
}

func (t *trial) judgeTenants(tenants map[string][]tenancy) {
	for node, all := range tenants {
		slices.SortFunc(all, func(a, b tenancy) int { return cmp.Compare(a.Start, b.Start) })
		last := all[0]
		for _, next := range all[1:] {
			if next.job != last.job {
				t.check(oneJob, t.inTurn(node, last, next), "%s had %v until %.2f, and %v from %.2f", node, last.job, last.Last, next.job, next.Start)
			}
			if next.Last > last.Last {
				last = next
			}
		}
	}
}

// swapped reports whether a workflow's script may name a node that failed as it started, and was replaced.
func (t *trial) swapped(j *job, note *record.Note, node string) bool {
	_, agent, _ := t.Locate(node)
	return j.Workflow() && agent != t.agentOf(note) &&
		union(t.during(out, agent), t.during(lost, agent)).touch(note.Launch-arming, note.Launch+doubt)
}

func (t *trial) inTurn(node string, first, next tenancy) bool {
	margin := 0.0
	if first.Clock != next.Clock {
		margin = blur
	}
	// A script outlives its other nodes only if its machine stood still, or reached its fence, or an admin took it for dead.
	_, agent, _ := t.Locate(node)
	own := t.agentOf(first.Note)
	declared, _ := t.declared(own)
	return first.Last <= next.Start+margin || agent != own &&
		(t.during(frozen, own).touch(next.Start, next.Start) || t.mayBeFenced(first.job, own, next.Start) || declared <= next.Start)
}

func (t *trial) judgeAttempts(j *job) {
	for i, a := range j.attempts {
		ran := map[int]bool{}
		for _, script := range a.scripts {
			t.check(oneAttempt, !ran[script.Piece], "%v attempt %d started piece %d twice", j, a.number, script.Piece)
			ran[script.Piece] = true
		}
		if i > 0 {
			before := j.attempts[i-1]
			t.check(oneAttempt, !t.ranAfter(before, a.from), "%v attempt %d ran until %.2f, and the next from %.2f", j, before.number, before.to, a.from)
		}
	}
}

func (t *trial) judgeRequeues(j *job) {
	// An attempt may have left no note. A workflow's is then a lost appointment.
	if unseen := j.end.Attempts - len(j.attempts); !j.Workflow() && len(j.attempts) > 0 && j.triedEarlier() {
		t.check(requeueOnly, j.late.touch(j.end.Submitted, j.attempts[0].from) || t.notesLost(j, j.end.Submitted), "%v lost %d attempts unseen", j, unseen)
	}
	for i, a := range j.attempts {
		last, preempted := i == len(j.attempts)-1, t.preemptedAt(j, a) != never
		t.check(requeueOnly, last || t.spoilt(j, a) || a.asking() || preempted, "%v attempt %d, from %.2f to %.2f, was run again", j, a.number, a.from, a.to)
		if j.completed(a) {
			t.check(notAgain, last || a.asking() || preempted || t.unheard(j, a, j.attempts[i+1].from), "%v completed at %.2f, and ran again", j, a.to)
		}
	}
}

// spoilt reports whether a fault gave cause to abandon an attempt.
func (t *trial) spoilt(j *job, a *attempt) bool {
	if t.lostNode(j, a) || t.partlyStarted(j, a) || !j.whole(a) && spoiltStart(j, a.launch) {
		return true
	}
	silence := union(j.cut, t.waitedFor(j, t.agentsIn(j, a)...)).longer(shortLease)
	return j.Workflow() && (silence.touch(a.launch, min(a.to, a.launch+longLived)) || j.cut.longer(overlong).touch(a.launch, a.to))
}

// spoiltStart reports whether a fault may have kept a start from reaching every node in time.
func spoiltStart(j *job, at float64) bool {
	if j.Workflow() {
		return union(j.cut, j.failing).touch(at-arming, at+window)
	}
	return j.late.touch(at, at+doubt)
}

// lostNode reports whether a machine of an attempt died before its end could be heard, or was silent until it was given up.
func (t *trial) lostNode(j *job, a *attempt) bool {
	return t.during(lost, t.agentsIn(j, a)...).touch(a.launch, t.endHeard(j, a)) || a.givenUp() != never
}

// unheard reports whether a completed attempt may run again at some time. A machine that has none of its scripts only holds the job.
func (t *trial) unheard(j *job, a *attempt, again float64) bool {
	untold := func(script *record.Note) bool {
		own := t.agentOf(script)
		declared, _ := t.declared(own)
		return t.during(lost, own).touch(a.launch, t.endHeard(j, a)) ||
			min(a.givenUp(), declared) != never && t.during(out, own).touch(script.Last, script.Last+window)
	}
	return slices.ContainsFunc(a.scripts, untold) || t.asked(record.Release, j, max(a.to, j.seenInDoubt), again)
}

// asked reports whether a call about a job was sent within (from, to], and may have taken effect.
func (t *trial) asked(op string, j *job, from, to float64) bool {
	return slices.ContainsFunc(t.calls[op], func(call *record.Call) bool {
		return call.ID == j.end.ID && (call.Outcome == record.OK || call.Outcome == record.Unknown) && from < call.Sent && call.Sent <= to
	})
}

// partlyStarted reports whether a fault may have kept the start from a node on which nothing left a note.
func (t *trial) partlyStarted(j *job, a *attempt) bool {
	quiet := slices.DeleteFunc(t.agentsIn(j, a), func(agent string) bool {
		return slices.ContainsFunc(a.notes(), func(note *record.Note) bool { return t.agentOf(note) == agent })
	})
	return len(quiet) > 0 && union(j.cut, t.onsets(quiet...)).touch(a.launch-arming, a.launch+slack)
}
