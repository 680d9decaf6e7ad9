package fleet

import (
	"slices"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
)

func TestARunOfTheSixthFormatIsNumberedAsItsScriptSeesIt(t *testing.T) {
	f := newWorld(t, newCluster(8, 1, 1)).fleet
	r := f.newRun(job1, &wire.Task{Script: &tuttiv1.Script{}, PrepareLimit: 1, OnNodeLoss: tuttiv1.NodeLoss_NODE_LOSS_REPLACE}, 3, epoch)
	r.Status.Started = int64(epoch)
	for node := range int32(3) {
		f.enrol(r, &rows.FleetShare{Id: uint64(node + 1), Nodes: []int32{node}, Lead: node == 1})
	}
	f.loaded = []*Run{r}
	if f.Start(); !slices.Equal(r.numbering(), []int32{1, 0, 2}) {
		t.Errorf("its nodes are numbered %v", r.numbering())
	}
}
