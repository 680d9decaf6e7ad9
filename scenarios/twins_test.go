package scenarios

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/knownbug"
	"tutti/internal/lab/trace"
)

// firstPassing sends one owner's twelve workflows among jobs that end early, with 25 seeds. Each has a limit that is longer
// than the last one's by step. It tells of the first that starts over so many seconds before the one before it.
func firstPassing(t *testing.T, step, by float64) error {
	t.Helper()
	for seed := range uint64(25) {
		s, dice := stageAnd(t, ""), rand.New(rand.NewPCG(seed, 1))
		for i := range 12 {
			s.send(3+float64(i), limited(30+step*float64(i), job(fmt.Sprint("w", i), "ann", 3, on("a", 2), on("b", 2))))
		}
		for i := range 24 {
			other := job(fmt.Sprint("j", i), "bob", 1+dice.Float64()*9, on(groups[1+dice.IntN(2)], 1+dice.Int32N(4)))
			other.Limit = 10 + dice.Float64()*50
			s.send(dice.Float64()*30, other)
		}
		r := s.finish(150)
		for i := range 11 {
			if first, second := r.runs(fmt.Sprint("w", i))[0].Start, r.runs(fmt.Sprint("w", i+1))[0].Start; second < first-by {
				return fmt.Errorf("with seed %d, workflow %d started at %.1f and the next at %.1f", seed, i, first, second)
			}
		}
	}
	return nil
}

func TestAnOwnersTwinsKeepTheirOrderThroughMoves(t *testing.T) {
	t.Parallel()
	if err := firstPassing(t, 0, 0.3); err != nil {
		t.Error(err)
	}
}

func TestKnownAPromisedWorkflowMovesAheadOfItsOwnersShorterOne(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "moves are not in order", firstPassing(t, 1, 5))
}

// A cancel frees room at 190 s, which is too little gain for the elder's start at 205 s.
func TestATwinGivesWayOnlyToAnElderThatCanMove(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		change      func(elder *trace.Line)
		first, next string
	}{
		"alike":         {func(*trace.Line) {}, "elder", "younger"},
		"a fixed start": {func(elder *trace.Line) { elder.FixedStart = true }, "younger", "elder"},
		"a begin time":  {func(elder *trace.Line) { elder.Begin = new(207.0) }, "younger", "elder"},
		"its priority":  {func(elder *trace.Line) { ranked(5, elder) }, "younger", "elder"},
		"another owner": {func(elder *trace.Line) { elder.User = "cy" }, "younger", "elder"},
	} {
		t.Run(name, func(t *testing.T) {
			s := stageAnd(t, "")
			s.send(0, job("short", "bob", 180, on("a", 2)))
			s.send(0, job("long", "bob", 195, on("a", 2)))
			s.send(1, ranked(9, job("cancelled", "bob", hour, on("a", 2), on("b", 2))))
			elder, younger := job("elder", "ann", 40, on("a", 2), on("b", 2)), job("younger", "ann", 40, on("a", 2), on("b", 2))
			test.change(elder)
			s.send(2, elder)
			s.send(3, younger)
			s.send(10, &trace.Line{Cancel: "cancelled"})
			s.RunUntil(9)
			if min(s.shownStart("elder", tuttiv1.State_STATE_PROMISED), s.shownStart("younger", tuttiv1.State_STATE_PROMISED)) < 200 {
				t.Fatal("the room was free before the cancel")
			}
			s.RunUntil(20)
			first, next := s.shownStart(test.first, tuttiv1.State_STATE_PROMISED), s.shownStart(test.next, tuttiv1.State_STATE_PROMISED)
			if first > 195 || next < 200 || next > 210 {
				t.Errorf("the %s is promised %.0f s, and the %s %.0f s", test.first, first, test.next, next)
			}
			s.finish(21)
		})
	}
}

// No two fit side by side, and every job ends long before its limit.
func TestTwinsKeepTheirOrderAtAPartnersSite(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		s, dice := stageAnd(t, twoSites), rand.New(rand.NewPCG(seed, 2))
		for i := range 60 {
			other := job(fmt.Sprint("j", i), "ann", 0.3+2*dice.Float64(), on("a", 1+dice.Int32N(4)), on("b", 1+dice.Int32N(4)))
			other.Pieces = other.Pieces[dice.IntN(2):]
			s.send(1+dice.Float64()*15, limited(5+dice.Float64()*20, other))
		}
		for i := range 6 {
			s.send(4+0.1*float64(i), limited(2, job(fmt.Sprint("w", i), "ann", 0.3, on("a", 3), on("b", 3))))
		}
		r := s.finish(100)
		for i := range 5 {
			if first, second := r.runs(fmt.Sprint("w", i))[0].Start, r.runs(fmt.Sprint("w", i+1))[0].Start; second < first {
				t.Errorf("with seed %d, twin %d started at %.1f and the next at %.1f", seed, i, first, second)
			}
		}
	}
}
