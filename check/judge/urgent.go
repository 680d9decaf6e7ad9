package judge

import (
	"slices"

	"tutti/check/record"
)

const preempting = "Urgent jobs"

var (
	forCause   = newRule(preempting, "a job is preempted only while an urgent or reserved one on one of its clusters has a start decided, and has not finished")
	wholeGrace = newRule(preempting, "each of its scripts is told, and has the job's grace")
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

func (t *trial) judgePreemptions(j *job) {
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
