package fleet

import (
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/scheduling/jobspec"
)

func TestAJobThatReplacesNodesIsRequeuedByAStopOfItsSite(t *testing.T) {
	w, task := newWorld(t, newCluster(2, 1, 1)), scriptFor(time.Hour)
	actors := withActors(w)
	task.OnNodeLoss = tuttiv1.NodeLoss_NODE_LOSS_REPLACE
	w.launch(job1, task, 2)
	w.pass(3 * time.Second)
	for _, a := range actors {
		a.host.hangUp()
		a.stop(nodeFailure, jobspec.StoppedWithAgent, false)
	}
	w.pass(time.Minute)
	w.failOver()
	w.connect(w.hosts[1])
	w.connect(w.hosts[0])
	w.pass(time.Second)
	w.wantEnded(job1, nodeFailure)
	if jobspec.CostsTry(w.status(job1)) {
		t.Error("that costs it a try")
	}
}
