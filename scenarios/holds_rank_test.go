package scenarios

import (
	"fmt"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

// The job and the workflow fit side by side, with no node left over.
func TestAHoldsSpareDelaysNoHigherJob(t *testing.T) {
	s := newStage(t, 24, sim.Options{Full: true})
	s.send(0, job("on a", "bob", 5*minute, on("a", 24)))
	s.send(0, job("on b", "bob", minute, on("b", 13)))
	s.send(1, job("higher", "ann", 10*minute, on("b", 13)))
	s.send(2, job("w", "bob", minute, on("a", 1), on("b", 11)))
	s.send(20, fault(trace.Kill, "b", trace.Leader, 5))
	r := s.finish(12 * minute)
	r.wantStart("higher", minute, minute+10)
	r.wantStart("w", 5*minute, 5*minute+15)
}

// staysBehind reports whether a workflow fails to move to room that has come free, with so many long jobs ahead that are not in its way.
func staysBehind(t *testing.T, ahead int) bool {
	s := newStage(t, 8, sim.Options{Full: true})
	s.send(0, job("on a", "ann", 10*hour, on("a", 8)))
	s.send(1, job("w", "ann", hour, on("a", 2), on("b", 5)))
	s.wantAt(5, "w", tuttiv1.State_STATE_PROMISED)
	s.send(6, job("wide", "bob", hour, on("a", 8)))
	for i := range ahead {
		s.send(7, job(fmt.Sprint("long", i), fmt.Sprint("cy", i), 20*hour, on("a", 6)))
	}
	s.send(10, &trace.Line{Cancel: "on a"})
	s.RunUntil(2 * minute)
	return s.shownStart("w", tuttiv1.State_STATE_PROMISED) > 2*hour
}

func TestAHoldMovesBehindMuchWorkThatIsNotInItsWay(t *testing.T) {
	if staysBehind(t, 1) {
		t.Error("it has not moved")
	}
}

func TestAHoldDeepInTheQueueMoves(t *testing.T) {
	if staysBehind(t, 600) {
		t.Error("it has not moved")
	}
}
