package scenarios

import (
	"testing"

	"connectrpc.com/connect/v2"

	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

func TestAReservationThatIsRefusedLetsNoLowerJobPass(t *testing.T) {
	s := bookingStage(t, sim.Options{Full: true})
	s.send(0, job("full", "zed", 10*hour, on("a", 8)))
	s.send(0, job("half", "zed", 2*hour, on("b", 4)))
	s.send(1, ranked(100, job("wide", "ann", hour, on("b", 8))))
	s.send(2, job("low", "zed", 4*hour, on("b", 3)))
	s.send(9.9, fault(trace.Pause, "a", trace.Leader, 0.5))
	s.send(10, reservation("night", 150*minute, 2*hour, on("b", 4), on("a", 1)))
	s.wantAt(30, "low", pending)
}

func TestABookingThatIsRefusedBreaksNoPromise(t *testing.T) {
	s := withGPUs(t, 4, 4, "")
	s.send(0, job("full", "zed", 10*hour, on("b", 8)))
	s.send(1, fixed(job("w", "ann", hour, on("a", 1), on("b", 4))))
	s.send(5, ranked(1, job("higher", "zed", 2*hour, on("b", 4))))
	s.RunUntil(10)
	s.wantRefused(booking("refused", "bea", hour, hour, on("b", 4)), connect.CodeFailedPrecondition, "9h")
	s.RunUntil(30)
	s.wantFirstPromise("w")
}

func TestATenantKeepsItsOtherNodesWhileOneIsAbsent(t *testing.T) {
	s := withGPUs(t, 4, 4, "")
	s.send(0, job("busy", "zed", 30*hour, on("b", 4)))
	s.send(1, reservation("night", 1, 6*hour, on("b", 4)))
	s.send(2, tenant("first", 100, on("b", 2)))
	s.send(10, tenant("older", 5*hour, on("b", 4)))
	s.send(11, tenant("younger", 4*hour, on("b", 1)))
	s.drainBetween(20, 200, "b4")
	s.wantAt(220, "older", running)
}

func TestAnUrgentJobKeepsItsOtherNodesWhileOneIsAbsent(t *testing.T) {
	for node, drained := range map[string]float64{"a1": 5, "a2": 20, "a7": 5, "a8": 20} { // The first two are the victim's.
		t.Run(node, func(t *testing.T) {
			s := onShift(t, sim.Options{Full: true})
			s.send(0, limited(30*hour, preemptible("victim", 10, on("a", 4))))
			s.send(1, job("short", "zed", 10*minute, on("a", 1)))
			s.send(10, hurried("urgent", on("a", 8)))
			s.send(15, job("low", "ann", 20*hour, on("a", 1)))
			s.drainBetween(drained, 40, node)
			s.wantAt(10*minute+20, "urgent", running)
		})
	}
}
