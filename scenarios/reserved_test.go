package scenarios

import (
	"fmt"
	"strings"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

func from(begin float64, line *trace.Line) *trace.Line {
	line.Begin = &begin
	return line
}

func fixed(line *trace.Line) *trace.Line {
	line.FixedStart = true
	return line
}

func (s *stage) wantPromiseKept(id string) {
	s.t.Helper()
	if job := s.get(id); job.Attempt != 1 || job.Summary.State != tuttiv1.State_STATE_PROMISED {
		s.t.Errorf("%s has lost its promise: %v", id, job)
	}
}

func TestAHoldYieldsToAHigherWorkflowAtItsJointStart(t *testing.T) {
	for _, begin := range []float64{0, hour} {
		t.Run(fmt.Sprint("from ", begin), func(t *testing.T) {
			s := machines(t)
			s.send(0, job("b", "ann", hour, on("b", 4)))
			s.send(0, job("c", "ann", hour-begin/2, on("c", 4)))
			s.send(1, job("plain", "bob", day, on("a", 4), on("c", 4)))
			s.send(2, from(begin, ranked(10, job("urgent", "cy", 1800, on("a", 4), on("b", 4)))))
			s.finish(hour+60).wantStart("urgent", hour, hour+30)
		})
	}
}

func TestAHoldStaysIfAHigherWorkflowCannotUseItsNodes(t *testing.T) {
	s := machines(t)
	s.send(0, job("a", "bob", 600, on("a", 4)))
	s.send(0, job("b", "ann", day, on("b", 4)))
	s.send(1, fixed(job("plain", "bob", hour, on("a", 4), on("c", 4))))
	s.send(2, job("long", "dee", 5*hour, on("a", 4)))
	s.send(3, ranked(10, job("urgent", "cy", 1800, on("a", 4), on("b", 4))))
	s.RunUntil(20)
	s.wantPromiseKept("plain")
	s.finish(30)
}

// The long job does not fit before the urgent workflow, so the gap is of no use to it.
func TestAHoldStaysInAGapThatAHigherJobCannotUse(t *testing.T) {
	s := machines(t)
	s.send(0, job("a", "ann", 180, on("a", 4)))
	s.send(1, from(hour, ranked(2, job("urgent", "bob", hour, on("a", 4), on("b", 1)))))
	s.send(2, ranked(1, job("long", "cy", 2*hour, on("a", 4))))
	s.send(4, fixed(job("plain", "dee", 600, on("a", 2), on("b", 2))))
	s.RunUntil(60)
	s.wantPromiseKept("plain")
	s.finish(70)
}

func TestARaisedWorkflowKeepsItsStartIfItCannotGain(t *testing.T) {
	s := machines(t)
	s.send(0, job("a", "ann", 100, on("a", 4)))
	s.send(0, job("b", "ann", hour, on("b", 4)))
	s.send(1, job("early", "bob", 600, on("a", 4), on("c", 4)))
	s.send(2, job("raised", "cy", hour, on("a", 4), on("b", 4)))
	s.send(5, &trace.Line{Update: "raised", Priority: 1})
	s.RunUntil(20)
	s.wantPromiseKept("early")
	s.wantPromiseKept("raised")
	s.finish(30)
}

func TestAWorkflowThatIsChangedKeepsItsJointStart(t *testing.T) {
	for name, changes := range map[string][]*tuttiv1.UpdateRequest{
		"released": {{Held: new(true)}, {Held: new(false)}},
		"limited":  {{Limit: new(3000.0)}},
	} {
		t.Run(name, func(t *testing.T) {
			s := machines(t)
			s.send(0, job("b1", "ann", 2*hour, on("b", 4)))
			s.send(0, job("b2", "bob", 2*hour, on("b", 4)))
			s.send(1, job("w", "cy", hour, on("a", 4), on("b", 4)))
			s.RunUntil(5)
			for _, change := range changes {
				change.Id = s.Number("w")
				ask[*tuttiv1.UpdateResponse](s, parent, change)
			}
			s.send(10, job("short", "dee", 600, on("a", 4)))
			s.wantAt(12, "short", running)
		})
	}
}

func TestAWorkflowThatIsReleasedWhileFencedIsReserved(t *testing.T) {
	s := machines(t)
	s.send(0, ranked(10, job("w", "ann", hour, on("a", 1), on("b", 4))))
	s.RunUntil(10)
	s.silence(trace.Pause, s.nodeOf("w", 0), 0)
	s.send(200, holding("w", true))
	s.send(201, holding("w", false))
	s.send(205, job("long", "bob", 5*hour, on("b", 4)))
	s.wantAt(220, "long", pending)
}

// A day-long job waits on a, where the urgent workflow needs every node in an hour or two. Half of b is busy for days.
func TestAShortFaultGivesNoLowerJobAWorkflowsNodes(t *testing.T) {
	for name, test := range map[string]struct {
		begin float64
		lines []*trace.Line
	}{
		"a cut that heals": {2 * hour, []*trace.Line{fault(trace.Isolate, "b", trace.WholeCluster, 8)}},
		"a new leader while the parent is away": {
			2 * hour, []*trace.Line{fault(trace.Kill, parent, trace.AllReplicas, 8), fault(trace.Kill, "a", trace.Leader, 1)},
		},
		"all its nodes of b are absent": {2 * hour, []*trace.Line{nodeDown("b[3-4]", 4)}},
		"a drain under its promise":     {0, []*trace.Line{{Upkeep: trace.Upkeep{Drain: "b4"}}, {At: 2, Upkeep: trace.Upkeep{Resume: "b4"}}}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t, 4, sim.Options{Full: true})
			s.send(0, job("a", "ann", hour, on("a", 2)))
			s.send(0, job("b", "ann", 3*day, on("b", 2)))
			s.send(1, from(test.begin, ranked(5, job("w", "bob", hour, on("a", 4), on("b", 2)))))
			s.send(3, job("low", "cy", day, on("a", 2)))
			for _, line := range test.lines {
				s.send(10+line.At, line)
			}
			s.wantAt(40, "low", pending)
			s.finish(50)
		})
	}
}

func TestABookingThatIsShortHasTheNodesOfALowerHold(t *testing.T) {
	for name, loss := range map[string]*trace.Line{"a drain": {Upkeep: trace.Upkeep{Drain: "a1"}}, "a failure": nodeDown("a1", hour)} {
		t.Run(name, func(t *testing.T) {
			s := bookingStageOf(t, 4, sim.Options{Full: true})
			s.send(0, booking("booked", "bea", 30, 60, on("a", 2)))
			s.send(1, fixed(from(25, job("plain", "nick", 60, on("a", 2), on("b", 1)))))
			s.RunUntil(4)
			s.wantPromiseKept("plain")
			s.send(5, loss)
			s.finish(60).wantStart("booked", 29.9, 31)
		})
	}
}

// Only the first booking's spare node is in the way.
func TestAPlanAgreesWithTheBookingThatFollows(t *testing.T) {
	s := bookingStageOf(t, 16, sim.Options{})
	s.send(0, booking("first", "bea", day, hour, on("a", 8)))
	s.RunUntil(1)
	second := booking("second", "bea", day, hour, on("a", 8))
	if plan := ask[*tuttiv1.PlanResponse](s, parent, &tuttiv1.PlanRequest{Spec: second.Spec(s.Zero())}); !plan.Promisable {
		t.Errorf("the plan is %v", plan)
	}
	s.send(2, second)
	s.RunUntil(3)
	s.wantPromiseKept("second")
}

func TestWorkflowsThatWaitForOneClusterDoNotIdleAnother(t *testing.T) {
	s := machines(t)
	s.send(0, job("busy", "ann", 3*hour, on("a", 4)))
	ensemble := job("ensemble", "bob", hour, on("a", 4), on("b", 4))
	ensemble.Tasks = 100
	s.send(1, ensemble)
	s.send(6, job("short", "bob", 60, on("b", 1)))
	s.finish(10).wantStart("short", 6, 7.5)
}

func TestAWaitingWorkflowBlamesTheClusterThatIsBusy(t *testing.T) {
	for _, pieces := range [][]trace.Piece{{on("a", 4), on("b", 4)}, {on("b", 4), on("a", 4)}} {
		t.Run(pieces[0].Cluster+" first", func(t *testing.T) {
			s := machines(t)
			s.send(0, job("b1", "ann", 2*hour, on("b", 4)))
			s.send(0, job("b2", "bob", 2*hour, on("b", 4)))
			s.send(1, job("w", "cy", hour, pieces...))
			s.RunUntil(10)
			listed := ask[*tuttiv1.ListResponse](s, parent, &tuttiv1.ListRequest{}).Jobs[0]
			for _, reason := range []string{s.get("w").Summary.Reason, listed.Reason} {
				if !strings.HasPrefix(reason, "b: ") {
					t.Errorf("the reason is %q", reason)
				}
			}
		})
	}
}
