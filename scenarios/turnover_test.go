package scenarios

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"tutti/internal/lab/sim"
)

// Every workflow ends long before its limit, so nearly every start is a move, and many a move finds its room gone.
func TestShortWorkflowsWithLongLimitsKeepTheNodesBusy(t *testing.T) {
	const nodes, first, last = 100, 25.0, 50.0
	s, dice := newStage(t, nodes, sim.Options{Full: true}), rand.New(rand.NewPCG(1, 1))
	sizes := map[string]int32{}
	for i := range 400 {
		id, size, pair := fmt.Sprint("w", i), []int32{1, 1, 2, 4}[dice.IntN(4)], dice.IntN(3)
		w := job(id, fmt.Sprint("u", dice.IntN(50)), 7+6*dice.Float64(), on(groups[1+pair], size), on(groups[1+(pair+1)%3], size))
		s.send(float64(i)/4000, limited(10*minute, w))
		sizes[id] = size
	}
	var used float64
	for _, run := range s.finish(last).Runs {
		used += max(0, min(endOf(run), last)-max(run.Start, first)) * float64(sizes[run.ID])
	}
	share := used / (3 * nodes * (last - first))
	t.Logf("%.1f%% of node time was used", 100*share)
	if share < 0.88 {
		t.Error("want 88% or more")
	}
}
