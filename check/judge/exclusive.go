package judge

import (
	"cmp"
	"slices"

	"tutti/check/record"
)

var (
	oneJob      = newRule(exclusive, "no two jobs' scripts or tasks share a node")
	oneAttempt  = newRule(exclusive, "attempts do not overlap, and each starts a script once")
	notAgain    = newRule(exclusive, "a completed job runs again only if an agent was lost")
	requeueOnly = newRule(scripts, "a job is requeued only for a failed node, a spoilt start or a lease")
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
	_, agent, _ := record.Locate(node)
	return j.Workflow() && agent != agentOf(note) &&
		union(t.during(out, agent), t.during(lost, agent)).touch(note.Launch-arming, note.Launch+doubt)
}

func (t *trial) inTurn(node string, first, next tenancy) bool {
	margin := 0.0
	if first.Clock != next.Clock {
		margin = blur
	}
	// A stopped job's other nodes are given up once its script's agent has been silent for 30 s.
	_, agent, _ := record.Locate(node)
	return first.Last <= next.Start+margin ||
		agent != agentOf(first.Note) && t.during(out, agentOf(first.Note)).cover(next.Start-cleanup+window, next.Start)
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
			t.check(oneAttempt, before.to <= a.from+blur, "%v attempt %d ran until %.2f, and the next from %.2f", j, before.number, before.to, a.from)
		}
	}
}

func (t *trial) judgeRequeues(j *job) {
	// An attempt may have left no note. A workflow's is then a lost appointment.
	if unseen := j.end.Attempts - len(j.attempts); !j.Workflow() && len(j.attempts) > 0 && j.triedEarlier() {
		t.check(requeueOnly, j.late.touch(j.end.Submitted, j.attempts[0].from) || t.notesLost(j, j.end.Submitted), "%v lost %d attempts unseen", j, unseen)
	}
	for i, a := range j.attempts {
		last := i == len(j.attempts)-1
		t.check(requeueOnly, last || t.spoilt(j, a), "%v attempt %d, from %.2f to %.2f, was run again", j, a.number, a.from, a.to)
		if j.completed(a) {
			t.check(notAgain, last || t.unreported(j, a) || j.Workflow() && spoiltStart(j, a.launch), "%v completed at %.2f, and ran again", j, a.to)
		}
	}
}

// spoilt reports whether a fault gave cause to abandon an attempt.
func (t *trial) spoilt(j *job, a *attempt) bool {
	agents := t.agentsIn(j, a)
	if spoiltStart(j, a.launch) || t.during(lost, agents...).touch(a.launch, j.late.deadline(a.to, 1)) {
		return true
	}
	silence := union(j.cut, t.during(out, agents...)).longer(shortLease)
	return j.Workflow() && silence.touch(a.launch, min(a.to, a.launch+longLived))
}

// spoiltStart reports whether a fault may have kept a start from reaching every node in time.
func spoiltStart(j *job, at float64) bool {
	if j.Workflow() {
		return union(j.cut, j.failing).touch(at-arming, at+window)
	}
	return j.late.touch(at, at+doubt)
}

// unreported reports whether an agent of an attempt failed before it could tell of the end.
func (t *trial) unreported(j *job, a *attempt) bool {
	agents := t.agentsIn(j, a)
	return union(t.during(out, agents...), t.during(lost, agents...)).touch(a.launch, j.late.deadline(a.to, 1))
}
