package scenarios

import (
	"fmt"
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
			s.RunUntil(36)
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

func TestAListingOfAWorkflowOnASlowClusterIsRefusedOrSaysUnknown(t *testing.T) {
	s := replicated(t)
	s.book(8, 6, 2)
	s.send(13.9, slowDisks("a", 12, 1))
	s.RunUntil(19)
	listing := ask[*tuttiv1.ListResponse](s, parent, &tuttiv1.ListRequest{Partial: true})
	if len(listing.Jobs) != 1 || listing.Jobs[0].State != tuttiv1.State_STATE_UNKNOWN {
		t.Errorf("it ended at 14, and the listing has %v", listing.Jobs)
	}
}

func TestSlowCommitsCostNoStartAndNoLease(t *testing.T) {
	for _, c := range []struct {
		group    string
		by, from float64
	}{{parent, 1.5, 10}, {parent, 2.7, 31}, {"a", 2.7, 31}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			s := replicated(t)
			s.book(30, 150, 2)
			for i := range 100 {
				held := job(fmt.Sprint("busy", i), "bo", 1, on("a", 1), on("c", 1))
				held.Begin = new(hour)
				s.send(10+float64(i)/4, held)
			}
			s.send(c.from, slowDisks(c.group, c.by, 140))
			s.RunUntil(190)
			if w := s.get("w"); w.Attempt != 1 || w.Summary.State != tuttiv1.State_STATE_COMPLETED {
				t.Errorf("it is %v", w)
			}
		})
	}
}
