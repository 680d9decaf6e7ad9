package scenarios

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/site"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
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
	if share < 0.95 {
		t.Error("want 95% or more")
	}
}

// No pass of one slice comes to the workflow on a, where one node is idle until the widest job. A cancel makes that gap.
func TestAWorkflowStartsInAGapThatOnlyALongPassFinds(t *testing.T) {
	t.Parallel()
	const kinds = 250
	text := "name = 'stage'\n[[cluster]]\nname = 'a'\n[[cluster.nodes]]\nnames = 'odd'\ncpus = 1\nmemory = '1G'\nfeatures = ['odd']\n"
	for kind := range kinds {
		text += fmt.Sprintf("[[cluster.nodes]]\nnames = 'k%[1]dn[1-4]'\ncpus = 2\nmemory = '1G'\nfeatures = ['k%[1]d']\n", kind)
	}
	config, err := site.Parse("stage.toml", []byte(text+"[[cluster]]\nname = 'b'\n[[cluster.nodes]]\nnames = 'b1'\ncpus = 1\nmemory = '1G'\n"))
	if err != nil {
		t.Fatal(err)
	}
	s, dice := stageOf(t, config, sim.Options{}), rand.New(rand.NewPCG(3, 3))
	s.send(0, job("block", "ann", 30*hour, trace.Piece{Cluster: "a", Nodes: 1, Features: []string{"odd"}}))
	for i := range 2000 {
		s.send(1, job(fmt.Sprint("j", i), "ann", hour*(1+dice.Float64()), trace.Piece{Cluster: "a", Nodes: 1 + dice.Int32N(8), CPUs: 2}))
	}
	s.send(2, job("widest", "ann", hour, on("a", 4*kinds+1)))
	s.send(3, job("w", "ann", 11*hour, on("a", 1), on("b", 1)))
	s.send(10, &trace.Line{Cancel: "block"})
	s.wantAt(9, "w", tuttiv1.State_STATE_WAITING)
	s.wantAt(20, "w", running)
}
