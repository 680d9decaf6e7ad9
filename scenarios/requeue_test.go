package scenarios

import (
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/trace"
)

// The workflow fills a and b, and a lower job waits on each. One machine of b dies.
func TestAWorkflowThatLosesAMachineKeepsItsNodesFromLowerJobs(t *testing.T) {
	for name, test := range map[string]struct {
		runtime, limit float64
		exit           int32
		leader         string
	}{
		"long before its end":         {runtime: hour, limit: 2 * hour},
		"and fails":                   {runtime: 40, limit: 2 * hour, exit: 1},
		"and the others complete":     {runtime: 40, limit: 2 * hour},
		"the same, with a new leader": {runtime: 40, limit: 2 * hour, leader: "a"},
		"the same, with a new parent": {runtime: 40, limit: 2 * hour, leader: parent},
		"near its limit":              {runtime: hour, limit: 40},
		"near it, with a new leader":  {runtime: hour, limit: 40, leader: "a"},
	} {
		t.Run(name, func(t *testing.T) {
			s := machines(t)
			w := ranked(10, job("w", "ann", test.runtime, on("a", 2), on("a", 2), on("b", 4)))
			w.Limit, w.Exit = test.limit, test.exit
			s.send(0, w)
			s.send(10, job("low-a", "bob", hour, on("a", 1)))
			s.send(10, job("low-b", "bob", hour, on("b", 1)))
			s.RunUntil(30)
			s.silence(trace.Die, "b4", 0)
			if test.leader != "" {
				s.send(60, fault(trace.Kill, test.leader, trace.Leader, 1))
			}
			s.wantAt(5*minute, "w", waiting)
			s.wantAt(s.Now(), "low-a", pending)
			s.wantAt(s.Now(), "low-b", pending)
		})
	}
}

// Nothing is lost, so no node is kept once that is known.
func TestAWorkflowThatIsNotRequeuedKeepsNoNodes(t *testing.T) {
	for name, test := range map[string]struct {
		limit, silence, free float64
		want                 tuttiv1.State
	}{
		"it times out":                 {limit: 39, free: 41, want: tuttiv1.State_STATE_TIMEOUT},
		"it times out in a silence":    {limit: 39, silence: 30, free: 65, want: tuttiv1.State_STATE_TIMEOUT},
		"it completes":                 {limit: hour, free: 41, want: tuttiv1.State_STATE_COMPLETED},
		"it completes in a silence":    {limit: hour, silence: 30, free: 65, want: tuttiv1.State_STATE_COMPLETED},
		"it completes after a silence": {limit: hour, silence: 4, free: 41, want: tuttiv1.State_STATE_COMPLETED},
	} {
		t.Run(name, func(t *testing.T) {
			s := machines(t)
			w := ranked(10, job("w", "ann", 40, on("a", 4), on("b", 4)))
			w.Limit = test.limit
			s.send(0, w)
			s.send(10, job("low-a", "bob", hour, on("a", 1)))
			s.send(10, job("low-b", "bob", hour, on("b", 1)))
			if test.silence > 0 {
				s.At(30, func() { s.silence(trace.Isolate, "b4", test.silence) })
			}
			s.wantAt(test.free, "w", test.want)
			s.wantAt(s.Now(), "low-a", running)
			s.wantAt(s.Now(), "low-b", running)
			s.finish(80)
		})
	}
}

func TestAWorkflowThatMayNotBeRequeuedKeepsNoNodesInASilence(t *testing.T) {
	s := machines(t)
	w := ranked(10, job("w", "ann", 40, on("a", 4), on("b", 4)))
	w.NoRequeue = true
	s.send(0, w)
	s.send(10, job("low", "bob", hour, on("b", 1)))
	s.At(30, func() { s.silence(trace.Isolate, "b4", 60) })
	s.wantAt(45, "low", running)
}

// That is the price of keeping its place if the machine is dead.
func TestAPieceThatEndsWhileAPartnerIsSilentIdlesItsNodesOnlyUntilThatIsHeard(t *testing.T) {
	for exit, state := range []tuttiv1.State{completed, tuttiv1.State_STATE_FAILED} {
		t.Run(state.String(), func(t *testing.T) {
			s := machines(t)
			w := ranked(10, job("w", "ann", 40, on("a", 4), on("b", 4)))
			w.Exit = int32(exit)
			s.send(0, w)
			s.send(10, job("low", "bob", hour, on("a", 1)))
			s.At(30, func() { s.silence(trace.Isolate, "b4", 30) })
			s.wantAt(70, "w", state)
			s.finish(80).wantStart("low", 60, 65)
		})
	}
}

func TestAFailedWorkflowThatCannotBeRequeuedKeepsNoNodes(t *testing.T) {
	s := machines(t)
	w := ranked(10, job("w", "ann", 40, on("a", 4), on("b", 4)))
	w.Exit, w.NoRequeue = 1, true
	s.send(0, w)
	s.send(10, job("low", "bob", hour, on("a", 1)))
	s.At(30, func() { s.silence(trace.Isolate, "b4", 30) })
	s.wantAt(45, "low", running)
	s.wantAt(70, "w", tuttiv1.State_STATE_FAILED)
}

func TestALostWorkflowThatCannotBeRequeuedFreesItsNodesTogether(t *testing.T) {
	s := machines(t)
	w := ranked(10, job("w", "ann", hour, on("a", 4), on("b", 1)))
	w.NoRequeue = true
	s.send(0, w)
	s.send(2, ranked(5, job("wide", "bob", hour, on("a", 4))))
	s.send(3, job("low", "cy", 600, on("a", 2)))
	s.send(20, nodeDown("b[1-4]", 60))
	s.wantAt(40, "wide", running)
}

func TestALostWorkflowThatCannotBeRequeuedKeepsNoNodes(t *testing.T) {
	s := machines(t)
	w := ranked(10, job("w", "ann", hour, on("a", 4), on("b", 4)))
	w.NoRequeue = true
	s.send(0, w)
	s.send(10, job("low", "bob", hour, on("a", 1)))
	s.At(30, func() { s.silence(trace.Isolate, "b4", 60) })
	s.send(31, nodeDown("a4", 600))
	s.wantAt(45, "low", running)
}
