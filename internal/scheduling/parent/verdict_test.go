package parent

import (
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/wire"
)

func TestAFailureCountsThoughTheFirstCulpritTurnsOutToHaveCompleted(t *testing.T) {
	r := started(t)
	r.until(120)
	r.report(a, reportIn(wire.Phase_PHASE_GOING, &wire.RunStatus{Started: at(100), Outcome: wire.Outcome_OUTCOME_NODE_FAILURE}))
	r.report(b, over(b, wire.Outcome_OUTCOME_FAILED, 115))
	r.report(a, over(a, wire.Outcome_OUTCOME_COMPLETED, 110))
	if job := r.job(); job.Summary.State != tuttiv1.State_STATE_FAILED || job.ExitCode != b {
		t.Errorf("got %v", job)
	}
}

// The script ends at 110, but nobody can tell its other nodes until 120.
func TestAPieceIsJudgedByWhenItsScriptEnded(t *testing.T) {
	for _, c := range []struct {
		hetjob          bool
		script, partner wire.Outcome
		partnerEnds     float64
		want            tuttiv1.State
	}{
		{true, wire.Outcome_OUTCOME_COMPLETED, wire.Outcome_OUTCOME_KILLED_ALONE, 119, tuttiv1.State_STATE_COMPLETED},
		{true, wire.Outcome_OUTCOME_COMPLETED, wire.Outcome_OUTCOME_TIMEOUT, 119, tuttiv1.State_STATE_COMPLETED},
		{true, wire.Outcome_OUTCOME_COMPLETED, wire.Outcome_OUTCOME_KILLED_ALONE, 109, tuttiv1.State_STATE_WAITING},
		{false, wire.Outcome_OUTCOME_FAILED, wire.Outcome_OUTCOME_KILLED_ALONE, 119, tuttiv1.State_STATE_FAILED},
		{false, wire.Outcome_OUTCOME_FAILED, wire.Outcome_OUTCOME_KILLED_ALONE, 109, tuttiv1.State_STATE_WAITING},
	} {
		for _, order := range [][]int{{a, b}, {b, a}} {
			r, s := newRig(t), spec("a", "b")
			for _, piece := range s.Pieces {
				piece.Script = &tuttiv1.Script{Text: "true", Hetjob: c.hetjob}
			}
			r.decided(s)
			r.until(98)
			r.report(a, ready(a))
			r.report(b, ready(b))
			r.until(120)
			ends := map[int]*wire.Report{a: over(a, c.script, 120), b: over(b, c.partner, c.partnerEnds)}
			ends[a].Pieces[0].ScriptEnded = at(110)
			for _, group := range order {
				r.report(group, ends[group])
			}
			if got := r.job().Summary.State; got != c.want {
				t.Errorf("%v, heard in the order %v: it is %v", c, order, got)
			}
		}
	}
}
