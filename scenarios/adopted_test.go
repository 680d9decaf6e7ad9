package scenarios

import (
	"fmt"
	"strings"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/lab/sim"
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

func TestARestoredClusterKeepsANodeThatHasReplacedAnotherSince(t *testing.T) {
	for name, downFor := range map[string]float64{"the lost node is back": 5, "it is still down": 500} {
		t.Run(name, func(t *testing.T) {
			s := replicated(t)
			wide := job("wide", "ann", 200, on("a", 4))
			wide.Pieces[0].OnNodeLoss = trace.Replace
			s.send(1, wide)
			s.restore("a", 5, 30, 35)
			s.send(10, nodeDown("a4", downFor))
			s.send(50, fault(trace.Kill, "a", trace.Leader, 5))
			s.RunUntil(28)
			before := s.get("wide").Summary.Nodes[0]
			s.RunUntil(80)
			job := s.wantFate("wide", tuttiv1.State_STATE_RUNNING, "")
			if history := fmt.Sprint(job.History); job.Summary.Nodes[0] != before || strings.Contains(history, "replaced") || s.status("a").Classes[0].Busy != 4 {
				t.Errorf("it was on %s, and is now %v", before, job)
			}
			s.RunUntil(215)
			s.wantFate("wide", tuttiv1.State_STATE_COMPLETED, "")
		})
	}
}

func TestARebuiltWorkflowThatCannotStartAgainIsNotRequeued(t *testing.T) {
	s := replicated(t)
	ranged := job("ranged", "ann", 100, on("a", 1))
	ranged.Pieces[0].MaxNodes = 2
	s.restore(parent, 5, 20, 25)
	s.send(10, ranged)
	s.RunUntil(40)
	if _, err := sim.Ask[*tuttiv1.UpdateResponse](s.Sim, core.ParentGroup, &tuttiv1.UpdateRequest{Id: s.Number("ranged"), Requeue: true}); err == nil {
		t.Error("it was requeued")
	}
	s.RunUntil(120)
	s.wantFate("ranged", tuttiv1.State_STATE_COMPLETED, "")
}

func TestARestoredWorkflowWhoseWorkExitedWithZeroIsSetApart(t *testing.T) {
	s := replicated(t)
	line := job("w", "ann", 30, on("a", 1), on("b", 8))
	line.Pieces[1].Service = true
	s.send(0, line)
	s.restore(parent, 5, 20, 45)
	s.send(25, nodeDown("b1", 5))
	s.RunUntil(90)
	if job := s.get("w").Summary; job.Cause != tuttiv1.Cause_CAUSE_HELD_AFTER_TRIES {
		t.Errorf("it would be released with all the others: %v", job)
	}
}

func TestAWorkflowExpiresOnceARestoredClusterHasForgottenItsSilentPiece(t *testing.T) {
	s := keeping(t)
	s.restore("a", 5, 15*minute, 15*minute+5)
	s.send(10, job("w", "ann", 500, on("a", 1), on("b", 1)))
	s.RunUntil(15)
	s.silence(trace.Isolate, "a[1-3]", 15*minute)
	s.RunUntil(20)
	ask[*tuttiv1.CancelResponse](s, parent, &tuttiv1.CancelRequest{Id: s.Number("w")})
	s.wantExpired(14*minute, false, "w")
	s.wantExpired(30*minute, true, "w")
}

func TestAJobThatIsAdoptedBesideAnUnheardMachineGetsItsReplacementAtTheFence(t *testing.T) {
	s := keeping(t)
	short := notBefore(10, job("short", "ann", hour, on("a", 2)))
	short.Pieces[0].OnNodeLoss = trace.Replace
	s.send(1, short)
	s.restore("a", 5, 30, 35)
	s.RunUntil(29)
	s.silence(trace.Isolate, "a2", hour)
	s.RunUntil(5 * minute)
	s.wantFate("short", tuttiv1.State_STATE_RUNNING, "the replacement of a lost node")
	s.RunUntil(15 * minute)
	if job := s.wantFate("short", tuttiv1.State_STATE_RUNNING, ""); job.Summary.Nodes[0] != "a[1,3]" {
		t.Errorf("after the fence it is %v", job)
	}
}

func TestARestoredParentChargesTheGraceOfAWorkflowThatItsClustersHaveForgotten(t *testing.T) {
	s := replicated(t)
	line := preemptible("w", 20, on("a", 1), on("b", 1))
	s.send(0, line)
	s.send(20, &trace.Line{Cancel: "w"})
	s.restore(parent, 22, 60, 65)
	s.RunUntil(59)
	charged := s.get("w").Summary.NodeSeconds
	s.RunUntil(90)
	if now := s.get("w").Summary.NodeSeconds; now != charged || charged < 50 {
		t.Errorf("it was charged %.1f node-seconds, and is now charged %.1f", charged, now)
	}
}
