package scenarios

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"tutti/internal/contract/knownbug"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

// Every process sees just what it would if the power had been off for 10 s longer.
func TestASiteThatBootsWithEveryWallClockWrongKeepsTheTrueT(t *testing.T) {
	s := replicated(t)
	for _, group := range groups {
		skew := fault(trace.Skew, group, trace.WholeCluster, hour)
		if group == parent {
			skew.Who = trace.AllReplicas
		}
		skew.By = 10
		s.send(5, fault(sim.PowerCut, group, skew.Who, 5))
		s.send(6, skew)
	}
	s.RunUntil(20)
	s.book(50, 5, 8)
	s.RunUntil(minute)
	record, err := s.Finish()
	if err != nil || len(record.Runs) == 0 {
		t.Fatalf("nothing ran: %v", err)
	}
	var wrong error
	if start := record.Runs[0].Start; math.Abs(start-50) > 5 {
		wrong = fmt.Errorf("it was to start at 50, and started at %.1f", start)
	}
	knownbug.Expect(t, "wrong wall clocks after a power cut", wrong)
}

// The parent is back first, with clocks that are a day fast, and the clusters then put it right.
func TestAWorkflowFromAFastParentKeepsItsPlace(t *testing.T) {
	s := replicated(t)
	s.send(5, fault(sim.PowerCut, parent, trace.AllReplicas, 5))
	for _, group := range groups[1:] {
		s.send(5, fault(sim.PowerCut, group, trace.WholeCluster, 60))
	}
	skew := fault(trace.Skew, parent, trace.AllReplicas, hour)
	skew.By = day
	s.send(6, skew)
	s.send(50, job("earlier", "ann", hour, on("a", 8), on("b", 8)))
	s.RunUntil(150)
	s.send(150, job("later", "ann", hour, on("a", 8), on("b", 8)))
	s.RunUntil(160)
	earlier, later := s.get("earlier").Summary.Submitted, s.get("later").Summary.Submitted
	if earlier > later {
		t.Errorf("it is dated %.0f s after a later one", earlier-later)
	}
}

// fastPair has five groups, of which the parent and a are back first with clocks that are a day fast. It sends
// a job, a workflow and a job, so many seconds apart, and reports whether they are dated in that order once the clocks are right.
func fastPair(t *testing.T, apart float64) bool {
	s := stageWith(t, []string{"a", "b", "c", "d"}, 8, sim.Options{Full: true})
	for _, group := range []string{parent, "a", "b", "c", "d"} {
		skew := fault(trace.Skew, group, trace.WholeCluster, hour)
		skew.By = day
		switch group {
		case parent:
			skew.Who = trace.AllReplicas
			fallthrough
		case "a":
			s.send(5, fault(sim.PowerCut, group, skew.Who, 5))
			s.send(6, skew)
		default:
			s.send(5, fault(sim.PowerCut, group, skew.Who, 90))
		}
	}
	s.send(40, job("busy", "zed", hour, on("a", 8)))
	s.send(45, job("before", "ann", hour, on("a", 8)))
	s.send(45+apart, job("w", "ann", hour, on("a", 8), on("b", 8)))
	s.send(45+2*apart, job("after", "ann", hour, on("a", 8)))
	s.RunUntil(200)
	var dates []float64
	for _, id := range []string{"before", "w", "after"} {
		dates = append(dates, s.get(id).Summary.Submitted-s.Zero().Seconds())
	}
	if slices.Max(dates) > 200 {
		t.Fatal("the clocks were not put right")
	}
	return slices.IsSorted(dates)
}

func TestAWorkflowKeepsItsPlaceAmongJobsWhenFastClocksArePutRight(t *testing.T) {
	if !fastPair(t, 4) {
		t.Error("they are out of order")
	}
}

func TestKnownAWorkflowAndAJobThatCameTogetherUnderFastClocksSwap(t *testing.T) {
	knownbug.Expect(t, "a scheduler that boots with fast clocks", errorIf(!fastPair(t, 0.1), "they are out of order"))
}
