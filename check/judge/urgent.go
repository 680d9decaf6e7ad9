package judge

import (
	"cmp"
	"slices"

	"tutti/check/record"
)

const preempting = "Urgent jobs"

var (
	forCause   = newRule(preempting, "a job is preempted only while an urgent or reserved one on one of its clusters has a start decided, and has not finished")
	wholeGrace = newRule(preempting, "each of its scripts is told, and has the job's grace")
	startsSoon = newRule(preempting, "an urgent job that only preemptible ones keep out starts within their grace and 5 s, or 5 s more if a leader is lost")
	comesBack  = newRule(preempting, "it runs again")
)

// preemptedAt returns when the first script of a preemptible job's attempt was told to stop with no other cause, or never.
func (t *trial) preemptedAt(j *job, a *attempt) float64 {
	told := never
	for _, script := range a.scripts {
		if script.Term != 0 {
			told = min(told, script.Term)
		}
	}
	if !j.Preemptible || told >= min(j.firstSent(record.Cancel), a.launch+j.Limit-slack) || t.spoilt(j, a) {
		return never
	}
	return told
}

// judgeHaste is for a job that has only to wait for its victims' grace.
func (t *trial) judgeHaste(r *rule, j *job) {
	wait := float64(window)
	for _, victim := range t.jobs {
		if victim.Preemptible {
			wait = max(wait, cmp.Or(victim.Grace, grace)+window)
		}
	}
	if t.during(shaken, append(j.Clusters(), record.Parent)...).touch(j.acked, j.acked+wait) {
		wait += window
	}
	due := union(j.cut, j.failing).passed(j.acked) + wait
	t.check(r, len(j.attempts) > 0 && j.attempts[0].launch <= due, "%v was taken at %.2f, and had not started by %.2f", j, j.acked, due)
}

// blocked reports whether jobs that cannot be preempted had, or had been promised, too many of the GPUs that an urgent job needs when it came.
func (t *trial) blocked(urgent *job) bool {
	return slices.ContainsFunc(urgent.Pieces, func(piece record.Piece) bool {
		left := record.GPUNodes - piece.Nodes
		for _, j := range t.jobs {
			placed := len(j.attempts) > 0 && j.attempts[0].launch <= urgent.acked+slack ||
				slices.ContainsFunc(j.end.History, func(event record.Event) bool { return event.T != 0 && event.At <= urgent.acked+slack })
			if j != urgent && !j.Preemptible && placed && urgent.end.Submitted <= t.lastNeeded(j)+slack {
				left -= t.gpuNodesOf(j, piece.Cluster)
			}
		}
		return left < 0
	})
}

// gpuNodesOf counts those of a cluster that a job asked for, or got all the same.
func (t *trial) gpuNodesOf(j *job, cluster string) (nodes int) {
	for _, piece := range j.Pieces {
		if piece.Cluster == cluster && piece.GPUs > 0 {
			nodes += piece.Nodes
		}
	}
	for _, a := range j.attempts {
		for _, script := range a.scripts {
			for _, node := range script.Nodes {
				if own, _, gpus := t.Locate(node); gpus && own == cluster && j.Pieces[script.Piece].GPUs == 0 {
					nodes++
				}
			}
		}
	}
	return nodes
}

func (t *trial) judgePreemptions(j *job) {
	if j.Urgent && !t.blocked(j) {
		t.judgeHaste(startsSoon, j)
	}
	for i, a := range j.attempts {
		told := t.preemptedAt(j, a)
		if told == never {
			continue
		}
		t.check(forCause, slices.ContainsFunc(t.jobs, func(u *job) bool { return u.mayPreempt(j, told) }), "%v had SIGTERM at %.2f", j, told)
		t.check(comesBack, i+1 < len(j.attempts) || j.end.State == record.Cancelled, "%v was preempted, and ended as %s", j, j.end.State)
		for _, script := range a.scripts {
			due := ownEnd(script, j.Pieces[script.Piece].Act)
			heard := due
			if script.Term != 0 {
				heard, due = script.Term, min(due, script.Term+j.Grace)
			}
			t.check(wholeGrace, heard <= j.late.deadline(told, window) && script.Last >= due-1,
				"%v was preempted at %.2f; a script had SIGTERM at %.2f, and lived until %.2f", j, told, script.Term, script.Last)
		}
	}
}

func (j *job) mayPreempt(victim *job, at float64) bool {
	return (j.Urgent || j.Reservation != "" && !victim.Workflow()) && at <= j.end.Ended+slack &&
		slices.ContainsFunc(j.end.History, func(event record.Event) bool { return event.T != 0 && event.At <= j.late.deadline(at, slack) }) &&
		slices.ContainsFunc(j.Clusters(), func(cluster string) bool { return slices.Contains(victim.Clusters(), cluster) })
}
