package scenarios

import (
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/trace"
)

// The first job's machine is paused at its limit, so that it outstays its grace by a moment.
func TestAStartThatSlipsByAMomentKeepsItsPlaceBeforeALaterWorkflow(t *testing.T) {
	for name, before := range map[string][]*trace.Line{
		"promised at once": nil,
		"promised late":    {job("b", "zed", 400, on("b", 4)), ranked(9, job("block", "zed", 400, on("b", 4)))},
		"moved":            {job("block", "zed", 280, on("b", 4))},
	} {
		t.Run(name, func(t *testing.T) {
			s := machines(t)
			s.send(0, job("first", "zed", 20, on("a", 4)))
			for _, line := range before {
				s.send(0.5, line)
			}
			s.send(1, job("next", "ann", 200, on("a", 4)))
			s.send(2, job("w", "bob", 10*hour, on("a", 4), on("b", 4)))
			for _, line := range before {
				s.send(8, &trace.Line{Cancel: line.ID})
			}
			s.wantAt(15, "w", tuttiv1.State_STATE_PROMISED)
			s.At(19.9, func() { s.silence(trace.Pause, "a1", 6.8) })
			s.wantAt(40, "next", running)
		})
	}
}

// Either the order or the appointment must give. Only an admin can make that the appointment.
func TestAPromiseStandsThoughAJobSlipsIntoItBehindASilentMachine(t *testing.T) {
	for first, priority := range map[string]int32{"w": 0, "next": 1} {
		t.Run(first, func(t *testing.T) {
			s := machines(t)
			s.send(0, job("first", "zed", 20, on("a", 4)))
			s.send(1, ranked(priority, job("next", "ann", 200, on("a", 4))))
			s.send(2, job("w", "bob", 10*hour, on("a", 4), on("b", 4)))
			s.RunUntil(10)
			promised := s.shownStart("w", tuttiv1.State_STATE_PROMISED)
			s.At(19, func() { s.silence(trace.Isolate, "a1", 25) })
			s.wantAt(240, first, running)
			s.wantAt(300, "w", running)
			if r := s.finish(301); priority == 0 {
				r.wantStart("w", 0, promised+5)
			}
		})
	}
}
