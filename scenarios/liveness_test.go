package scenarios

import (
	"fmt"
	"strings"
	"testing"

	"tutti/internal/lab/record"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

func TestLosingOneSchedulerProcessCostsNoStart(t *testing.T) {
	const start = 5
	check := func(s *stage) {
		s.book(start, 25, 4)
		r := s.finish(start + 35)
		r.wantUndisturbed("w")
		r.wantAppointmentsKept()
	}
	for _, group := range groups[:2] {
		for _, kind := range []string{trace.Kill, trace.Pause, trace.Isolate} {
			for _, offset := range []float64{-3, -2, -1, 0} {
				t.Run(fmt.Sprint(kind, " ", group, " at T", offset), func(t *testing.T) {
					s := replicated(t)
					s.send(start+offset, fault(kind, group, trace.Leader, minute))
					check(s)
				})
			}
			for _, step := range []sim.Step{sim.Committed, sim.Arm, sim.Ready, sim.Go, sim.AgentGo, sim.Started, sim.Lease} {
				t.Run(fmt.Sprint(kind, " ", group, " at ", step), func(t *testing.T) {
					s := replicated(t)
					s.atStep(step, fault(kind, group, trace.Leader, minute))
					check(s)
				})
			}
		}
		t.Run("kill a follower of "+group, func(t *testing.T) {
			s := replicated(t)
			s.send(start, fault(trace.Kill, group, trace.Follower, minute))
			check(s)
		})
	}
}

func TestServiceResumesWithinTwoSeconds(t *testing.T) {
	for group, pieces := range map[string][]trace.Piece{"a": {on("a", 1)}, parent: {on("a", 1), on("b", 1)}} {
		for seed := range uint64(12) {
			kind := []string{trace.Kill, trace.Pause, trace.Isolate}[seed%3]
			t.Run(fmt.Sprint(kind, " ", group, " seed ", seed), func(t *testing.T) {
				s := newStage(t, 8, sim.Options{Full: true, Seed: seed})
				s.send(2, fault(kind, group, trace.Leader, minute))
				s.send(2.001, job("j", "ann", 1, pieces...))
				r := s.finish(10)
				r.wantUndisturbed("j")
				if replied := r.submit("j").Replied; replied > 4 {
					t.Errorf("the answer came %.3f s after the fault", replied-2)
				}
			})
		}
	}
}

func TestWorkflowsThatAvoidAFaultyClusterKeepStarting(t *testing.T) {
	for _, kind := range []string{trace.Kill, trace.Pause, trace.Isolate} {
		t.Run(kind, func(t *testing.T) {
			s := replicated(t)
			s.send(1, fault(kind, "c", trace.WholeCluster, minute))
			s.send(1.1, job("stuck", "ann", 5, on("a", 4), on("c", 4)))
			for at := 2.0; at < minute; at += 5 {
				s.send(at, job(fmt.Sprint("w", at), "ann", 2, on("a", 8), on("b", 8)))
			}
			r := s.finish(100)
			for at := 2.0; at < minute; at += 5 {
				r.wantStart(fmt.Sprint("w", at), at, at+5)
			}
			r.wantUndisturbed("stuck")
			if answer := r.submit("stuck").Answer; answer != record.Waiting {
				t.Errorf("a workflow for the faulty cluster was answered %q", answer)
			}
		})
	}
}

func TestCutOffClusterKeepsRunningOrdinaryJobs(t *testing.T) {
	for _, cut := range []*trace.Line{
		fault(sim.Unlink, "a", trace.AllReplicas, 2*minute),
		fault(trace.Kill, parent, trace.AllReplicas, 2*minute),
	} {
		t.Run(cut.Fault, func(t *testing.T) {
			s := replicated(t)
			s.book(minute, 10, 8)
			s.send(1, cut)
			for at := 2.0; at < 2*minute; at += 5 {
				s.send(at, job(fmt.Sprint("j", at), "ann", 3, on("a", 8)))
			}
			r := s.finish(3 * minute)
			for at := 2.0; at < 2*minute; at += 5 {
				r.wantStart(fmt.Sprint("j", at), at, at+1)
				r.wantUndisturbed(fmt.Sprint("j", at))
			}
			r.wantUndisturbed("w")
		})
	}
}

func TestRunningWorkflowOutlastsATenMinuteOutage(t *testing.T) {
	const outage = 10 * minute
	everyScheduler := make([]*trace.Line, len(groups))
	for i, group := range groups {
		everyScheduler[i] = fault(trace.Kill, group, trace.AllReplicas, outage)
	}
	for name, faults := range map[string][]*trace.Line{
		"of the link":        {fault(trace.Isolate, "b", trace.WholeCluster, outage)},
		"of every scheduler": everyScheduler,
	} {
		t.Run(name, func(t *testing.T) {
			s := replicated(t)
			// The limit is far off, so the lease has to be earned.
			w := job("w", "wendy", 13*minute, on("a", 8), on("b", 8))
			w.Limit = 48 * hour
			s.send(0, w)
			for _, line := range faults {
				s.send(2*minute, line)
			}
			s.finish(14 * minute).wantUndisturbed("w")
		})
	}
}

func TestSiteRecoversFromAPowerCut(t *testing.T) {
	for _, badDisk := range []string{"", trace.Wipe, trace.Rollback} {
		t.Run("bad disk: "+badDisk, func(t *testing.T) {
			s := replicated(t)
			s.busy()
			ids := append([]string{}, everyState...)
			for i := range 20 { // some are still being written when the power goes
				ids = append(ids, fmt.Sprint("last", i))
				s.send(9.99+float64(i)/2000, job(ids[len(ids)-1], "dan", 1, on("b", 1)))
			}
			for i, group := range groups {
				if badDisk != "" {
					s.send(10, fault(badDisk, group, trace.Leader, 1))
				}
				s.send(10, fault(sim.PowerCut, group, trace.WholeCluster, 5+3*float64(i)))
			}
			r := s.finish(3 * minute)
			r.wantCompleted(ids...)
			r.wantNoHolds()
		})
	}
}

func TestFullDiskGivesAClearRefusal(t *testing.T) {
	s := replicated(t)
	s.send(0, job("before", "ann", 20, on("a", 1)))
	s.send(1, fault(sim.CrowdedDisk, "a", trace.AllReplicas, 29))
	s.send(15, job("during", "ann", 1, on("a", 1)))
	s.send(45, job("after", "ann", 1, on("a", 1)))
	r := s.finish(50)
	r.wantUndisturbed("before", "after")
	if during := r.submit("during"); during.Answer != record.Refused || !strings.Contains(during.Error, "disk") {
		t.Errorf("want a refusal that names the disk, got %q: %s", during.Answer, during.Error)
	}
}

func TestLeaderThatLosesItsLinksHandsOver(t *testing.T) {
	for _, target := range []string{parent, "a"} {
		t.Run(target, func(t *testing.T) {
			s := replicated(t)
			s.book(minute, 10, 8)
			s.send(20, fault(sim.Unlink, target, trace.Leader, 2*minute))
			s.send(25, job("new", "ann", 2, on("a", 4), on("b", 4)))
			r := s.finish(3 * minute)
			r.wantStart("new", 25, 26)
			r.wantStart("w", minute-0.5, minute+0.5)
		})
	}
}
