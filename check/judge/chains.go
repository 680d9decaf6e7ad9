package judge

import (
	"slices"

	"tutti/check/record"
)

var (
	asAsked  = newRule(restarted, "a job that asks for its requeue runs again, however it exits")
	ownGrace = newRule(scripts, "a script that is stopped for a requeue has its job's own grace")
)

// asking reports whether one of an attempt's scripts may have asked for its requeue.
func (a *attempt) asking() bool {
	return slices.ContainsFunc(a.scripts, func(script *record.Note) bool { return script.Asking })
}

// ownEnd returns when a script ends if it is left alone.
func ownEnd(script *record.Note, act *record.Act) float64 {
	if act.Again != 0 && script.Attempt != 1 {
		return script.Start + act.Again
	}
	return script.Start + act.Seconds
}

func (t *trial) judgeChain(j *job) {
	for i, a := range j.attempts {
		if !slices.ContainsFunc(a.scripts, func(script *record.Note) bool { return script.Asked }) {
			continue
		}
		over := record.Finished(j.end.State) && j.end.State != record.Cancelled && !t.notesLost(j, a.launch)
		t.check(asAsked, !over || i+1 < len(j.attempts), "%v asked in attempt %d, and ended as %s", j, a.number, j.end.State)
		for _, script := range a.scripts {
			if act := j.Pieces[script.Piece].Act; act != nil && act.Stubborn && script.Term != 0 && !t.spoilt(j, a) && !t.struck(t.agentOf(script), a.launch, a.to+1) {
				// A lease that has not grown ends a grace.
				due := min(script.Term+j.Grace, ownEnd(script, act), a.launch+shortLease)
				t.check(ownGrace, script.Last >= due-1, "%v had SIGTERM at %.2f, and lived until %.2f", j, script.Term, script.Last)
			}
		}
	}
}
