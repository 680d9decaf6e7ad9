package scenarios

import (
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

// The workflow is promised a start in three days, for want of a drained node. The job that it would then wait for is cancelled.
func TestAWorkflowThatIsPromisedDuringAnAbsenceKeepsTheRoomOfAnEarlyEnd(t *testing.T) {
	for name, faults := range map[string][]*trace.Line{
		"with no fault":                nil,
		"after a change of leader":     {fault(trace.Kill, "a", trace.Leader, 1)},
		"after a change of parent":     {fault(trace.Kill, parent, trace.Leader, 1)},
		"while the partner is cut off": {fault(trace.Isolate, "b", trace.AllReplicas, 12)},
	} {
		t.Run(name, func(t *testing.T) {
			s := machines(t)
			s.send(0, job("a", "ann", 2*hour, on("a", 4)))
			s.send(0, job("b", "ann", 3*day, on("b", 2)))
			s.send(1, draining("b4"))
			s.send(2, ranked(5, job("w", "bob", hour, on("a", 4), on("b", 2))))
			s.send(3, job("low-a", "cy", hour, on("a", 4)))
			s.wantAt(10, "w", tuttiv1.State_STATE_PROMISED)
			for _, line := range faults {
				s.send(12, line)
			}
			s.send(20, &trace.Line{Cancel: "a"})
			s.send(35, job("low-b", "cy", hour, on("b", 1)))
			s.send(40, &trace.Line{Upkeep: trace.Upkeep{Resume: "b4"}})
			s.wantAt(120, "w", running)
		})
	}
}

func TestAPromisedWorkflowKeepsItsEarlierStartBehindALongHigherJobThatEndsEarly(t *testing.T) {
	if state := afterAHigherJob(t, hour); state != running {
		t.Errorf("it is %v, and the lower job has its nodes", state)
	}
}

// Both workflows need the same drained node, so only the first could start on its return.
func TestASecondWorkflowKeepsNothingForTheAbsentNodeThatTheFirstAwaits(t *testing.T) {
	s := newStage(t, 32, sim.Options{})
	s.send(0, job("b", "zed", 3*day, on("b", 30)))
	s.send(1, draining("b32"))
	s.send(2, ranked(6, job("first", "ann", hour, on("a", 4), on("b", 2))))
	s.send(3, ranked(5, job("second", "bob", hour, on("c", 32), on("b", 2))))
	s.send(4, job("low", "cy", 600, on("c", 32)))
	s.wantAt(10, "second", tuttiv1.State_STATE_PROMISED)
	s.wantAt(10, "low", running)
}

func TestAJobIsShownBehindTheRoomThatAHopeKeeps(t *testing.T) {
	s := machines(t)
	s.send(0, draining("b4"))
	s.send(1, job("b", "ann", 3*day, on("b", 2)))
	s.send(2, ranked(5, job("w", "bob", hour, on("a", 4), on("b", 2))))
	s.send(3, job("low", "cy", hour, on("a", 4)))
	s.RunUntil(30)
	if start := s.shownStart("low", pending); start < hour {
		t.Errorf("it is shown as starting at %.0f", start)
	}
}
