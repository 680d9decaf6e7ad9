package scenarios

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"tutti/internal/contract/knownbug"
)

func TestKnownAPromisedWorkflowMovesAheadOfItsOwnersEarlierTwin(t *testing.T) {
	t.Parallel()
	var wrong error
	for seed := uint64(0); seed < 25 && wrong == nil; seed++ {
		s, dice := stageAnd(t, ""), rand.New(rand.NewPCG(seed, 1))
		for i := range 12 {
			twin := job(fmt.Sprint("w", i), "ann", 3, on("a", 2), on("b", 2))
			twin.Limit = 30
			s.send(3+float64(i), twin)
		}
		for i := range 24 {
			other := job(fmt.Sprint("j", i), "bob", 1+dice.Float64()*9, on(groups[1+dice.IntN(2)], 1+dice.Int32N(4)))
			other.Limit = 10 + dice.Float64()*50
			s.send(dice.Float64()*30, other)
		}
		r := s.finish(150)
		for i := range 11 {
			if first, second := r.runs(fmt.Sprint("w", i))[0].Start, r.runs(fmt.Sprint("w", i+1))[0].Start; second < first-5 {
				wrong = fmt.Errorf("with seed %d, twin %d started at %.1f and the next at %.1f", seed, i, first, second)
			}
		}
	}
	knownbug.Expect(t, "moves are not in order", wrong)
}
