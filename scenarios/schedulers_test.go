package scenarios

import (
	"fmt"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/record"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

// everyState is what busy submits: by 10 s, a job and a workflow are running, a
// job is queued, and "w" is promised a start at 40. All have ended by 70.
var everyState = []string{"running", "coupled", "queued", "w"}

func (s *stage) busy() {
	s.send(0, job("running", "ann", 50, on("a", 2)))
	s.send(0.1, job("coupled", "bob", 30, on("a", 3), on("b", 3)))
	s.RunUntil(0.2)
	s.book(40, 10, 2)
	s.send(0.3, job("queued", "ann", 10, on("a", 5)))
}

func TestWokenLeaderWithAFastClockIsNotObeyed(t *testing.T) {
	for number, group := range groups[:2] {
		t.Run(group, func(t *testing.T) {
			s := replicated(t)
			s.busy()
			s.RunUntil(10)
			old, _ := s.Leader(number)
			ahead := fault(trace.Skew, group, trace.Leader, 100)
			ahead.By = hour
			s.Strike(ahead, old)
			s.Strike(fault(trace.Pause, group, trace.Leader, 10), old)
			s.send(19.9, job("late", "cat", 5, on("a", 1)))
			s.send(19.9, job("late workflow", "cat", 5, on("a", 1), on("b", 1)))
			s.RunUntil(25)
			if leader, ok := s.Leader(number); !ok || leader == old {
				t.Errorf("the leader is %v, and the paused one was %v", leader, old)
			}
			r := s.finish(80)
			r.wantUndisturbed(append([]string{"late", "late workflow"}, everyState...)...)
			r.wantAppointmentsKept()
		})
	}
}

func TestEmptyOrOldDiskKillsAndForgetsNothing(t *testing.T) {
	for number, group := range groups[:2] {
		for _, kind := range []string{trace.Wipe, trace.Rollback} {
			t.Run(group+" "+kind, func(t *testing.T) {
				s := replicated(t)
				s.busy()
				// Each replica loses its disk in turn, so only what they copy from each other survives.
				for i, replica := range s.Pick(number, trace.AllReplicas) {
					at := 5 + 10*float64(i)
					s.RunUntil(at)
					s.Strike(fault(kind, group, trace.Follower, 1), replica)
					if s.RunUntil(at + 9); !s.Whole(number) {
						t.Fatalf("%v has not caught up", replica)
					}
				}
				r := s.finish(80)
				r.wantUndisturbed(everyState...)
				r.wantAppointmentsKept()
			})
		}
	}
}

func TestNodeCountsAddUpAfterAChildIsKilled(t *testing.T) {
	for _, step := range sim.Steps {
		for _, who := range []string{trace.Leader, trace.AllReplicas} {
			t.Run(fmt.Sprint(who, " at ", step), func(t *testing.T) {
				s := replicated(t)
				s.send(0, nodeDown("a[7-8]", hour))
				s.send(0.1, job("long", "ann", hour, on("a", 1)))
				s.RunUntil(1)
				s.atStep(step, fault(trace.Kill, "a", who, 3))
				early := job("early", "bob", 5, on("a", 4))
				early.Limit = minute // so that the workflow moves
				s.send(1, early)
				s.send(2, job("w", "wendy", 30, on("a", 4), on("b", 4)))
				w := job("cancelled", "cat", hour, on("a", 1), on("b", 1))
				s.send(3, w)
				s.send(15, &trace.Line{Cancel: w.ID})
				s.send(16, job("too wide", "dan", 5, on("a", 7)))

				s.RunUntil(100)
				status := s.status("a")
				if class := status.Classes[0]; class.Nodes != 8 || class.Busy != 1 || class.Down != 2 ||
					status.Running != 1 || status.Queued != 1 || status.Held != 0 {
					t.Errorf("want 1 node busy, 2 down and 1 job queued, got %v", status)
				}
				// It must outrank the job that is too wide, which keeps these nodes while the others may return.
				s.send(101, ranked(1, job("the rest", "eve", 1, on("a", 5))))
				r := s.finish(105)
				r.wantCompleted("early", "w", "the rest")
				r.wantNoHolds()
			})
		}
	}
}

func TestChildCutOffWhileTheParentRestarts(t *testing.T) {
	for _, step := range []sim.Step{sim.Hold, sim.Held, sim.Commit, sim.Committed, sim.Ready, sim.Go} {
		for _, length := range []float64{3, 40} {
			t.Run(fmt.Sprint(length, " s from ", step), func(t *testing.T) {
				s := replicated(t)
				s.atStep(step, fault(trace.Isolate, "b", trace.WholeCluster, length), fault(trace.Kill, parent, trace.AllReplicas, 2))
				s.book(10, 40, 4)
				r := s.finish(120)
				r.wantCompleted("w")
				r.wantNoHolds()
			})
		}
	}
}

func TestRetryAfterALostReplyMakesOneJob(t *testing.T) {
	for group, pieces := range map[string][]trace.Piece{"a": {on("a", 1)}, parent: {on("a", 1), on("b", 1)}} {
		for _, crash := range []bool{false, true} {
			t.Run(fmt.Sprint(group, " crash ", crash), func(t *testing.T) {
				s := replicated(t)
				if crash {
					s.atStep(sim.Reply, fault(trace.Kill, group, trace.Leader, 5))
				}
				replies := 0
				s.Watch(func(seen sim.Sighting) (lose bool) {
					if seen.Step == sim.Reply {
						replies++
					}
					return seen.Step == sim.Reply && replies == 1
				})
				s.send(1, job("j", "ann", 20, pieces...))
				s.RunUntil(10)
				if replies < 2 || s.Number("j") == 0 {
					t.Fatalf("the client has no answer after %d replies", replies)
				}
				if jobs := ask[*tuttiv1.ListResponse](s, group, &tuttiv1.ListRequest{}).Jobs; len(jobs) != 1 {
					t.Errorf("want one job, got %v", jobs)
				}
				s.finish(40).wantUndisturbed("j")
			})
		}
	}
}

func TestPolledJobNeverVanishes(t *testing.T) {
	s := replicated(t)
	s.busy()
	for i, line := range []*trace.Line{
		fault(trace.Kill, "a", trace.Leader, 4),
		fault(trace.Isolate, parent, trace.Leader, 8),
		fault(trace.Isolate, "a", trace.Leader, 8),
		fault(sim.Unlink, "a", trace.AllReplicas, 8),
		fault(trace.Wipe, parent, trace.Leader, 1),
		fault(trace.Isolate, "a", trace.WholeCluster, 8),
		fault(trace.Rollback, "a", trace.Leader, 1),
		fault(trace.Kill, parent, trace.AllReplicas, 3),
	} {
		s.send(5+12*float64(i), line)
	}
	for at := 1.0; at < 150; at += 0.25 {
		for _, id := range everyState {
			s.send(at, &trace.Line{Status: id})
		}
	}
	r := s.finish(160)
	r.wantCompleted(everyState...)
	answered := 0
	for _, q := range r.Queries {
		if q.State == record.Missing {
			t.Fatalf("%s was missing at %.3f", q.ID, q.Replied)
		} else if q.Answer == record.OK {
			answered++
		}
	}
	if answered < len(r.Queries)*9/10 {
		t.Errorf("only %d of %d queries were answered", answered, len(r.Queries))
	}
}

func TestChildThatHearsNoOneDoesNotRerunACompletedWorkflow(t *testing.T) {
	const start = 10
	s := replicated(t)
	// Its first lease covers its runtime, but not its limit.
	w := job("w", "ann", 5, on("a", 8), on("b", 8))
	w.Limit, w.Begin = minute, new(float64(start))
	s.send(0, w)
	s.send(start-1, fault(trace.Isolate, "a", trace.AllReplicas, 2*minute))
	r := s.finish(4 * minute)
	r.wantStart("w", start-0.5, start+0.1)
	r.wantUndisturbed("w")
}
