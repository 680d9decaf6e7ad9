package fleet

import (
	"slices"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/coretest"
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

func TestARestoredRunsRosterWaitsForEveryAgent(t *testing.T) {
	w := newWorld(t, newCluster(8, 1, 1))
	w.failOver()
	f := w.fleet
	r := f.newRun(job1, &wire.Task{Script: &tuttiv1.Script{}, OnNodeLoss: tuttiv1.NodeLoss_NODE_LOSS_REPLACE}, 2, epoch)
	r.Going, r.lead = true, f.enrol(r, &rows.FleetShare{Id: 1, Nodes: []int32{0}, Lead: true})
	f.enrol(r, &rows.FleetShare{Id: 2, Nodes: []int32{1}})
	skipSignals(r.row, r.Status, epoch)
	for i := range f.agents {
		f.setPresence(&f.agents[i], present)
		f.sendRoster(r)
		sent := slices.ContainsFunc(w.env.Sent, func(s coretest.Sent) bool { return s.Message.GetToAgent().GetRoster() != nil })
		if sent != (i == len(f.agents)-1) {
			t.Fatalf("with %d agents heard, whether it was sent is %v", i+1, sent)
		}
	}
}
