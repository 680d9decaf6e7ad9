package judge

import (
	"slices"

	"tutti/check/record"
)

var (
	waitsForReady = newRule(scripts, "a script with needs begins only once they are ready")
	servesToEnd   = newRule(scripts, "in a job that completes, a service is stopped after the other scripts, and within 30 s of them")
)

// startedWhole is whole, but for the scripts that may still have been waiting, on nodes that had started.
func (j *job) startedWhole(a *attempt) bool {
	for i, piece := range j.Pieces {
		if piece.Waits && !slices.ContainsFunc(a.scripts, func(script *record.Note) bool { return script.Piece == i }) {
			return len(a.scripts)+1 >= j.scripted()
		}
	}
	return j.whole(a)
}

func (t *trial) judgeServices(j *job) {
	for _, a := range j.attempts {
		for _, script := range a.scripts {
			if j.Pieces[script.Piece].Waits {
				ready := a.launch + j.Pieces[0].ReadyAfter
				t.check(waitsForReady, script.Start >= ready-slack, "%v began at %.2f, and what it needs was not ready before %.2f", j, script.Start, ready)
			}
			if j.Pieces[script.Piece].Service && j.end.State == record.Completed && j.completed(a) && a == j.attempts[len(j.attempts)-1] {
				t.judgeStopOfService(j, a, script)
			}
		}
	}
}

// judgeStopOfService lets a fault of the service's own machine, or a lease, stop it early.
func (t *trial) judgeStopOfService(j *job, a *attempt, service *record.Note) {
	for _, other := range a.scripts {
		if other != service {
			early := service.Term != 0 && service.Term < other.Last-blur-beat && !t.spoilt(j, a)
			t.check(servesToEnd, !early && service.Last <= t.stopBy(j, service, other.Last, t.agentOf(other)),
				"%v ended at %.2f; its service had SIGTERM at %.2f, and lived until %.2f", j, other.Last, service.Term, service.Last)
		}
	}
}
