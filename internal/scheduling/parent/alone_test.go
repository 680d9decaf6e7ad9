package parent

import (
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/wire"
)

// Piece 0 never starts, and piece 1 uses its grace. All of its nodes may have started, or only some.
func TestAWorkflowIsShownAsRunningWhileALonePieceIsStopped(t *testing.T) {
	for name, lone := range map[string]*wire.RunStatus{
		"all":  {Piece: 1, Started: at(100)},
		"some": {Piece: 1, Outcome: wire.Outcome_OUTCOME_KILLED_ALONE},
	} {
		t.Run(name, func(t *testing.T) {
			r := going(t)
			r.until(104.1)
			r.report(a, over(a, wire.Outcome_OUTCOME_NOT_STARTED, 104))
			if listed := response[*tuttiv1.ListResponse](t, r.call("u", &tuttiv1.ListRequest{})).Jobs[0]; listed.State != tuttiv1.State_STATE_UNKNOWN {
				t.Errorf("nothing is known of piece 1, but it is listed as %v", listed)
			}
			r.report(b, reportIn(wire.Phase_PHASE_GOING, lone))
			r.until(108)
			const why = "stopping: piece 0 on a did not start"
			r.wantState(tuttiv1.State_STATE_RUNNING, why)
			r.failOver()
			r.open(a, over(a, wire.Outcome_OUTCOME_NOT_STARTED, 104))
			r.open(b, reportIn(wire.Phase_PHASE_GOING, lone))
			r.wantSummary(response[*tuttiv1.ListResponse](t, r.call("u", &tuttiv1.ListRequest{})).Jobs[0], tuttiv1.State_STATE_RUNNING, why)

			r.report(b, over(b, wire.Outcome_OUTCOME_KILLED_ALONE, 109))
			status := response[*tuttiv1.StatusResponse](t, r.call("u", &tuttiv1.StatusRequest{}))
			if status.Queued != 1 || status.Held != 0 || status.Running != 0 {
				t.Errorf("once it is dead the status is %v", status)
			}
		})
	}
}

// An agent that restarts after go loses its share as a node failure, even before T.
func TestAWorkflowThatLosesAPieceBeforeItsStartIsNotShownAsRunning(t *testing.T) {
	r := going(t)
	r.until(99)
	r.report(a, reportIn(wire.Phase_PHASE_ENDED, &wire.RunStatus{Outcome: wire.Outcome_OUTCOME_NODE_FAILURE, Ended: at(99)}))
	if s := r.job().Summary; s.State == tuttiv1.State_STATE_RUNNING {
		t.Errorf("at %g s, with T at 100, it is %v", since(int64(r.env.Now())), s)
	}
}

// Piece 1 ran alone and is dead. Piece 0's agent has never said whether it started.
func TestAWorkflowIsNotShownAsRunningOnceItsLonePieceIsDead(t *testing.T) {
	r := going(t)
	r.until(120.1)
	r.report(b, reportIn(wire.Phase_PHASE_ENDED, &wire.RunStatus{Piece: 1, Started: at(100), Outcome: wire.Outcome_OUTCOME_KILLED_ALONE, Ended: at(120)}))
	if s := r.job().Summary; s.State != tuttiv1.State_STATE_UNKNOWN {
		t.Errorf("it is %v", s)
	}
}
