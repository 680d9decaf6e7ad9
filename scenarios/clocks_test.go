package scenarios

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

// victims are the clocks that go wrong.
var victims = []struct{ target, who string }{
	{parent, trace.Leader}, {parent, trace.AllReplicas}, {"a", trace.Leader}, {"a", trace.WholeCluster}, {"a", trace.OneAgent},
}

func TestWrongWallClockIsNamedAndCostsNoStart(t *testing.T) {
	for _, victim := range victims {
		for _, by := range []float64{2, -2, 10, -10, 5 * minute, -5 * minute} {
			// The workflow is committed at 5, so the later step falls between commit and T.
			for _, at := range []float64{0, 10} {
				t.Run(fmt.Sprint(victim, " off by ", by, " from ", at), func(t *testing.T) {
					s := replicated(t)
					skew := fault(trace.Skew, victim.target, victim.who, hour)
					skew.By = by
					s.send(at, skew)
					s.RunUntil(5)
					s.book(20, 5, 8)
					s.RunUntil(18)
					warnings := s.status(victim.target).Warnings
					if !slices.ContainsFunc(warnings, func(w string) bool { return strings.Contains(w, "clock of "+victim.target) }) {
						t.Errorf("no warning names the clock: %q", warnings)
					}
					r := s.finish(30)
					r.wantUndisturbed("w")
					r.wantStart("w", 19.5, 20.5)
					r.wantAppointmentsKept()
				})
			}
		}
	}
}

func TestDriftingClockCostsNoStart(t *testing.T) {
	for i, victim := range victims {
		t.Run(fmt.Sprint(victim), func(t *testing.T) {
			s := replicated(t)
			drift := fault(sim.Drift, victim.target, victim.who, hour)
			drift.By = []float64{500, -500}[i%2] // parts in a million: the most that NTP corrects
			s.send(0, drift)
			s.book(10*minute, 30, 8)
			r := s.finish(11 * minute)
			r.wantUndisturbed("w")
			r.wantStart("w", 10*minute-0.5, 10*minute+0.5)
			r.wantAppointmentsKept()
		})
	}
}

// A cluster that boots out of the parent's reach, or with it, has only wall clocks to go by.
func TestGuessedClockShortensNoTimeoutOrFence(t *testing.T) {
	const runtime = 25 * minute
	for _, c := range []struct {
		name string
		// The cluster's clocks are wrong by this much, and it is without power until boot.
		by, boot, submit float64
		// Others are the groups that boot with it, and agree with it.
		others []string
	}{
		{"fast after the start", hour, 10, 1, nil},
		{"agreed by the whole site", hour, 10, 1, []string{parent, "b", "c"}},
		{"slow at the start", -hour, 30 * minute, 30*minute + 5, nil},
	} {
		cutOff := func(t *testing.T, length float64) (s *stage, cut float64) {
			s = newStage(t, 8, longFence)
			for _, group := range append(c.others, "a") {
				skew := fault(trace.Skew, group, trace.AllReplicas, 2*hour)
				skew.By = c.by
				s.send(5, fault(sim.PowerCut, group, trace.AllReplicas, c.boot-5))
				s.send(5, skew)
			}
			s.send(c.submit, job("j", "ann", runtime, on("a", 2)))
			unlinked := c.boot + 20
			if c.by > 0 {
				unlinked += runtime
			}
			if c.others == nil {
				s.send(5, fault(sim.Unlink, "a", trace.AllReplicas, unlinked))
			}
			s.RunUntil(c.boot + 10)
			agent := slices.Index([]string{"a[1-2]", "a[3-4]", "a[5-6]", "a[7-8]"}, s.get("j").Runs[0].Nodes)
			s.Strike(fault(trace.Isolate, "a", trace.OneAgent, length), s.agentsOfA()[agent])
			return s, s.Now()
		}
		t.Run(c.name+", within the node timeout", func(t *testing.T) {
			s, cut := cutOff(t, 115)
			if runs := s.finish(cut + 3*minute).runs("j"); len(runs) != 1 || runs[0].End != nil {
				t.Errorf("want the first attempt to run on, got %v", runs)
			}
		})
		t.Run(c.name, func(t *testing.T) {
			s, cut := cutOff(t, runtime)
			r := s.finish(c.boot + 2*runtime)
			r.wantCompleted("j")
			if runs := r.runs("j"); len(runs) != 2 || runs[1].Start < cut+11*minute {
				t.Errorf("want a second attempt once the first is frozen, got %v", runs)
			}
		})
	}
}

// Half the groups' wall clocks go back, to before the time that they saved, between two blackouts.
// By the second boot they have passed it again, but they are still known to be wrong.
func TestClocksThatGaveThemselvesAwayDoNotSetTheTime(t *testing.T) {
	s := replicated(t)
	for _, group := range []string{parent, "a", "b", "c"} {
		s.send(5, fault(sim.PowerCut, group, trace.WholeCluster, 2))
		s.send(7.2, fault(sim.PowerCut, group, trace.WholeCluster, 15))
	}
	for _, group := range []string{parent, "b"} {
		skew := fault(trace.Skew, group, trace.AllReplicas, hour)
		skew.By = -10
		s.send(6, skew)
	}
	s.RunUntil(30)
	s.book(40, 5, 8)
	s.finish(minute).wantStart("w", 39.5, 40.5)
}
