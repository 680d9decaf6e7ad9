package parent

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/wire"
)

// serviceGoing has given go to a workflow with a model on a, and a service on b.
func serviceGoing(t *testing.T, onLoss tuttiv1.NodeLoss) *rig {
	r, s := newRig(t), spec("a", "b")
	for _, piece := range s.Pieces {
		piece.Script = &tuttiv1.Script{Text: "true"}
	}
	s.Pieces[1].Service, s.Pieces[1].OnNodeLoss = true, onLoss
	r.decided(s)
	r.until(98)
	r.report(a, ready(a))
	r.report(b, ready(b))
	r.until(100)
	return r
}

func TestAServiceMayFailAsItsModelHangsUp(t *testing.T) {
	for when, want := range map[float64]tuttiv1.State{104.997: tuttiv1.State_STATE_COMPLETED, 104.5: tuttiv1.State_STATE_FAILED} {
		for seed := range uint64(20) {
			t.Run(fmt.Sprint(when, " ", seed), func(t *testing.T) {
				r := serviceGoing(t, 0)
				r.until(130)
				r.hearInAnyOrder(rand.New(rand.NewPCG(seed, 0)), map[int]*wire.Report{a: stopped(a, completed, 105, 0), b: stopped(b, failed, when, 0)})
				r.wantSummary(r.job().Summary, want, "")
			})
		}
	}
}
