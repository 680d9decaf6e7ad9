package scenarios

import (
	"math"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

// burst has three workflows let in at 20 s. They share a, which is idle, and their other clusters are busy for 1,000 s.
func burst(t *testing.T, partners ...string) *stage {
	s := newStage(t, 12, sim.Options{Full: true})
	s.send(0, job("busy-b", "zed", 1000, on("b", 12)))
	s.send(0, job("busy-c", "zed", 1000, on("c", 12)))
	s.send(0, job("gate", "zed", 20, on("a", 1)))
	for i, id := range []string{"first", "middle", "last"} {
		w := job(id, "ann", []float64{30, 30, 10 * hour}[i], on("a", 12), on(partners[i], 1))
		s.send(1+float64(i), gated(w, trace.Gates{AfterOK: []string{"gate"}}))
	}
	return s
}

func TestAWorkflowOfABurstThatLosesItsHoldFitsItsGapAgain(t *testing.T) {
	s := burst(t, "b", "b", "b")
	s.RunUntil(25)
	was := s.shownStart("middle", tuttiv1.State_STATE_PROMISED)
	if last := s.shownStart("last", tuttiv1.State_STATE_PROMISED); last < was {
		t.Fatalf("the last is promised %.0f, and the middle one %.0f", last, was)
	}
	s.send(30, holding("middle", true))
	s.send(31, holding("middle", false))
	s.RunUntil(40)
	if now := s.get("middle").Summary.Start - s.Zero().Seconds(); math.Abs(now-was) > 0.01 {
		t.Errorf("its start went from %.0f to %.0f", was, now)
	}
}
