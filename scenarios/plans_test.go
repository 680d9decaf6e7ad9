package scenarios

import (
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

func (s *stage) wantPlannedBy(group string, line *trace.Line, by float64) {
	s.t.Helper()
	if plan := ask[*tuttiv1.PlanResponse](s, group, &tuttiv1.PlanRequest{Spec: line.Spec(s.Zero())}); plan.Start == 0 || plan.Start > s.Zero().Seconds()+by {
		s.t.Errorf("its plan is %v", plan)
	}
}

func TestAnUrgentJobIsPlannedAtItsOwnRank(t *testing.T) {
	s := onShift(t, sim.Options{})
	s.send(0, preemptible("victim", 5, on("a", 8)))
	s.send(1, ranked(1, job("queued", "ann", hour, on("a", 8))))
	s.RunUntil(10)
	s.wantPlannedBy(parent, limited(hour, hurried("urgent", on("a", 6))), 60)
}

func TestAPreemptibleJobIsPlannedOnLentNodes(t *testing.T) {
	s := withGPUs(t, 7, 1, "")
	s.send(0, reservation("night", 5, hour, on("b", 4)))
	s.RunUntil(10)
	line := filler("borrower", "b", 6)
	s.wantPlannedBy("b", line, 11)
}

func TestAJobBehindAFencedOneIsNotToldThatItStartsNow(t *testing.T) {
	s := machines(t)
	s.send(0, ranked(5, job("j", "ann", hour, on("a", 3))))
	s.send(1, job("low", "cy", 5*minute, on("a", 2)))
	s.silence(trace.Die, expandList(t, s.wantAt(140, "j", running).Nodes[0])[1], 0)
	low, soon := s.wantAt(300, "low", pending), s.Zero().Seconds()+400
	if low.Start < soon {
		t.Errorf("it is reserved for %v", low)
	}
	if low.Forecast.GetLikely() < soon {
		t.Errorf("its likely start is too soon: %v", low)
	}
}
