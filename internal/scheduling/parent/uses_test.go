package parent

import (
	"slices"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

func wantCharges(t *testing.T, s *tuttiv1.Summary, want ...float64) {
	t.Helper()
	var got []float64
	total := 0.0
	for _, use := range s.Uses {
		got, total = append(got, use.NodeSeconds), total+use.NodeSeconds
	}
	if !slices.Equal(got, want) || total != s.NodeSeconds {
		t.Errorf("the pieces are charged %v of %v, want %v", got, s.NodeSeconds, want)
	}
}

func TestAListingSaysWhichPiecesHaveEnded(t *testing.T) {
	r := started(t)
	r.until(102)
	r.report(b, over(b, wire.Outcome_OUTCOME_COMPLETED, 101))
	for range 2 {
		s := response[*tuttiv1.ListResponse](t, r.call("ann", &tuttiv1.ListRequest{})).Jobs[0]
		if len(s.Uses) != 2 || s.Uses[0].Ended != 0 || s.Uses[1].Ended != core.Time(at(101)).Seconds() {
			t.Fatalf("listed %v", s)
		}
		r.failOver()
		r.open(a, running(a, core.LeaseStep))
		r.open(b, over(b, wire.Outcome_OUTCOME_COMPLETED, 101))
	}
	r.until(110)
	r.report(a, over(a, wire.Outcome_OUTCOME_COMPLETED, 110))
	wantCharges(t, r.job().Summary, 100, 10)
}

func TestEachPieceKeepsItsOwnChargeThroughARequeue(t *testing.T) {
	r := started(t)
	r.until(109)
	r.report(b, over(b, wire.Outcome_OUTCOME_COMPLETED, 101))
	r.report(a, over(a, wire.Outcome_OUTCOME_NODE_FAILURE, 109))
	if s := r.job().Summary; s.State != tuttiv1.State_STATE_WAITING || s.Uses != nil {
		t.Fatalf("listed %v", s)
	}
	r.failOver()
	r.open(a)
	r.open(b)
	r.call("ann", &tuttiv1.CancelRequest{Id: first})
	wantCharges(t, r.job().Summary, 90, 10)
}

func TestEarlierAttemptsOfAnOlderRowAreSharedByNodes(t *testing.T) {
	wantCharges(t, finalSummary(&tuttiv1.Job{
		Summary: &tuttiv1.Summary{NodeSeconds: 50},
		Spec:    &tuttiv1.JobSpec{Pieces: []*tuttiv1.Piece{{Nodes: 2}, {Nodes: 3}}},
		Runs:    []*tuttiv1.PieceRun{{Started: 100, Ended: 110}, {Started: 100, Ended: 101, NodeSeconds: new(4.0)}},
	}), 20+20, 30+4)
}
