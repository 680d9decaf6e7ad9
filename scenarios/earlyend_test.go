package scenarios

import (
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/trace"
)

// Each node has an agent of its own, so the first job ends on them one at a time.
func TestANarrowJobDoesNotTakeTheFirstNodesOfAnEarlyEnd(t *testing.T) {
	kinds := map[string][]trace.Piece{"job": {on("a", 4)}, "workflow": {on("a", 4), on("b", 2)}, "pair of pieces": {on("a", 2), on("a", 2)}}
	for first, ending := range kinds {
		for next, wide := range kinds {
			for how, runtime := range map[string]float64{"completes": 20, "is cancelled": hour} {
				t.Run("a "+first+" "+how+" before a "+next, func(t *testing.T) {
					s := machines(t)
					early := job("first", "ann", runtime, ending...)
					early.Limit = 2 * hour
					s.send(0, early)
					s.send(2, ranked(5, job("wide", "bob", hour, wide...)))
					s.send(3, job("low", "cy", hour, on("a", 2)))
					if runtime == hour {
						s.send(20, &trace.Line{Cancel: "first"})
					}
					if len(wide) > 1 {
						s.wantAt(10, "wide", tuttiv1.State_STATE_PROMISED)
					}
					s.wantAt(23, "wide", running)
					s.wantAt(40, "low", pending)
				})
			}
		}
	}
}

func TestASilentMachineDoesNotKeepTheOtherNodesOfAnEarlyEnd(t *testing.T) {
	s := machines(t)
	s.send(0, job("first", "ann", hour, on("a", 4)))
	s.send(3, job("low", "cy", hour, on("a", 2)))
	s.At(20, func() { s.silence(trace.Isolate, "a4", 60) })
	s.send(20, &trace.Line{Cancel: "first"})
	s.wantAt(27, "low", running)
}

// The second piece has a limit of its own.
func TestAPieceThatGoesOnDoesNotKeepTheNodesOfOneThatHasEnded(t *testing.T) {
	s := machines(t)
	brief := on("a", 2)
	brief.Limit = 20
	s.send(0, job("first", "ann", hour, on("a", 2), brief))
	s.send(3, job("low", "cy", hour, on("a", 2)))
	s.wantAt(22, "low", running)
}

// The second piece ends at 23, after its limit and its grace. The first has its grace until 25.
func TestTheNodesOfAPieceWaitForOneThatIsBeingStopped(t *testing.T) {
	s := machines(t)
	brief := on("a", 2)
	brief.Limit = 20
	first := job("first", "ann", 2*hour, on("a", 2), brief)
	first.Grace = new(3.0)
	s.send(0, first)
	s.send(2, ranked(5, job("wide", "bob", hour, on("a", 4))))
	s.send(3, job("low", "cy", hour, on("a", 2)))
	s.send(22, &trace.Line{Cancel: "first"})
	s.wantAt(24.5, "wide", pending)
	s.wantAt(26, "wide", running)
}
