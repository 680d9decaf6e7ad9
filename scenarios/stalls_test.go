package scenarios

import (
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

// slowDisks adds to the time of each write that a group's replicas begin for a while.
func slowDisks(group string, by, length float64) *trace.Line {
	line := fault(sim.SlowDisk, group, trace.AllReplicas, length)
	line.By = by
	return line
}

func TestAWorkflowThatEndsOnAStalledClusterIsNotShownRunning(t *testing.T) {
	for name, by := range map[string]float64{"stalled": 40, "crawling": 6} {
		t.Run(name, func(t *testing.T) {
			s := replicated(t)
			s.book(8, 6, 2)
			s.send(13.9, slowDisks("a", by, 40))
			for at := 19.0; at < 50; at++ {
				s.RunUntil(at)
				got, err := sim.Ask[*tuttiv1.GetResponse](s.Sim, core.ParentGroup, &tuttiv1.GetRequest{Id: s.Number("w")})
				if err == nil && got.Job.Summary.State == tuttiv1.State_STATE_RUNNING {
					t.Fatalf("it ended at 14, and is running at %.1f", at)
				}
			}
			s.RunUntil(100)
			s.shownStart("w", tuttiv1.State_STATE_COMPLETED)
		})
	}
}

func TestAStalledSchedulerLeavesNoHoldOnAHealthyCluster(t *testing.T) {
	for group, step := range map[string]sim.Step{"a": sim.Quote, parent: sim.Hold} {
		t.Run(group, func(t *testing.T) {
			s := replicated(t)
			w := job("w", "wendy", 600, on("a", 8), on("b", 8))
			w.Begin = new(240.0)
			s.atStep(step, slowDisks(group, 90, 90))
			s.send(6, w)
			s.RunUntil(40)
			if held := s.status("b").Held; held != 0 {
				t.Errorf("b has %d holds", held)
			}
			s.RunUntil(250)
			if running := s.status("b").Running; running != 1 {
				t.Errorf("after the stall, b runs %d jobs", running)
			}
		})
	}
}

func TestAGroupThatSavesSlowlyKeepsItsLeader(t *testing.T) {
	s := replicated(t)
	term := s.status("a").Term
	s.send(1, slowDisks("a", 4, 60))
	s.send(2, job("j", "jo", 1, on("a", 1)))
	s.RunUntil(70)
	if s.shownStart("j", tuttiv1.State_STATE_COMPLETED); s.status("a").Term != term {
		t.Error("the leader has changed")
	}
}
