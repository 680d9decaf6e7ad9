package scenarios

import (
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/trace"
)

func TestARestoredClusterLearnsALongerLimitFromItsNodes(t *testing.T) {
	s := replicated(t)
	longer := job("longer", "ann", 900, on("a", 2))
	longer.Limit = 50
	s.send(1, longer)
	s.restore("a", 5, 20, 25)
	s.RunUntil(15)
	ask[*tuttiv1.UpdateResponse](s, "a", &tuttiv1.UpdateRequest{Id: s.Number("longer"), Limit: new(1000.0)})
	s.RunUntil(40)
	if job := s.wantFate("longer", tuttiv1.State_STATE_RUNNING, ""); job.Spec.Limit != 1000 {
		t.Errorf("it was given 1000 s, and has %v", job.Spec.Limit)
	}
	s.RunUntil(905)
	s.wantFate("longer", tuttiv1.State_STATE_COMPLETED, "")
}

func TestARestoredClusterAdoptsAJobThatAwaitsAReplacement(t *testing.T) {
	s := replicated(t)
	short := notBefore(10, job("short", "ann", 200, on("a", 8)))
	short.Pieces[0].OnNodeLoss = trace.Replace
	s.send(1, short)
	s.restore("a", 5, 30, 35)
	s.send(20, nodeDown("a8", 60))
	s.send(50, fault(trace.Kill, "a", trace.Leader, 5))
	s.RunUntil(70)
	s.wantFate("short", tuttiv1.State_STATE_RUNNING, "the replacement of a lost node")
	s.RunUntil(100)
	if busy := s.status("a").Classes[0].Busy; busy != 8 {
		t.Errorf("a8 is back, and %d nodes are busy", busy)
	}
	s.RunUntil(215)
	s.wantFate("short", tuttiv1.State_STATE_COMPLETED, "")
}
