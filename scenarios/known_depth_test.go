package scenarios

import (
	"fmt"
	"testing"

	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

func TestNoWorkflowPassesOneThatCameJustBeforeItBehindALongQueue(t *testing.T) {
	for seed := range uint64(10) {
		for _, gap := range []float64{0.001, 0.02} {
			t.Run(fmt.Sprint(seed, " ", gap), func(t *testing.T) {
				if err := passedBehindALongQueue(newStage(t, 8, sim.Options{Full: true, Seed: seed}), gap); err != nil {
					t.Error(err)
				}
			})
		}
	}
}

// The first workflow can start in 12 h, behind a long queue on b. The later one would keep a from 9 h on, for a day.
func passedBehindALongQueue(s *stage, gap float64) error {
	s.send(0, job("busy", "zed", 10*hour, on("b", 8)))
	s.send(0, job("gate", "zed", 20, on("a", 1)))
	s.send(0.5, job("other", "zed", 9*hour, on("c", 4)))
	for i := range 300 {
		s.send(1, ranked(5, job(fmt.Sprint("ahead", i), "zed", 20, on("b", 8))))
	}
	s.send(2, ranked(-1, job("surveyed", "cy", minute, on("b", 8), on("c", 1))))
	s.send(5, job("first", "ann", minute, on("a", 8), on("b", 8)))
	s.send(5+gap, job("later", "bob", day, on("a", 8), on("c", 8)))
	s.RunUntil(40)
	first, later := s.get("first").Summary.Start, s.get("later").Summary.Start
	if later < first {
		return fmt.Errorf("it starts %.0f s after the later one", first-later)
	}
	return nil
}

// The job ranks behind w, and ahead of the crowd that came just before w.
func TestANewLeaderKeepsRoomForTheLastOfHundredsOfNewWorkflows(t *testing.T) {
	s := machines(t)
	for i := range 800 {
		s.send(19.9+float64(i)/10_000, from(3*hour, job(fmt.Sprint("crowd", i), "ann", hour, on("a", 1), on("b", 1))))
	}
	s.send(19.995, from(2*hour, ranked(5, job("w", "bob", hour, on("a", 4), on("b", 4)))))
	s.send(20, fault(trace.Kill, parent, trace.AllReplicas, 8))
	s.send(20, fault(trace.Kill, "a", trace.Leader, 1))
	s.send(22, ranked(2, job("low", "cy", day, on("a", 2))))
	s.wantAt(40, "w", waiting)
	if s.get("w").Summary.Submitted > s.get("low").Summary.Submitted {
		t.Fatal("the workflow was not saved before the fault")
	}
	s.wantAt(41, "low", pending)
}
