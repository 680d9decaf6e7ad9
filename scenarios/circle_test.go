package scenarios

import (
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/trace"
)

// Bob ranks last on a only while his own job runs there, so the two workflows are in a circle until it is cancelled.
func TestAWorkflowHasItsPlaceBackOnceItsCircleIsGone(t *testing.T) {
	for name, priority := range map[string]int32{"by fair-share": 0, "by priority": 5} {
		t.Run(name, func(t *testing.T) {
			s := machines(t)
			s.send(0, job("ann-a", "ann", 20, on("a", 4)))
			s.send(0, job("ann-b", "ann", 5, on("b", 4)))
			s.send(22, job("cy-a", "cy", 10, on("a", 4)))
			s.send(35, job("busy", "zed", 1000, on("b", 4)))
			s.send(36, ranked(9, job("next", "zed", 1000, on("b", 4))))
			s.send(37, ranked(9, job("own", "bob", 600, on("a", 1))))
			s.send(38, job("older", "ann", 3000, on("a", 4), on("b", 4)))
			s.send(39, job("w", "bob", 3000, on("a", 4), on("b", 4)))
			if priority == 0 {
				s.send(42, &trace.Line{Cancel: "own"})
			} else {
				s.RunUntil(42)
				ask[*tuttiv1.UpdateResponse](s, parent, &tuttiv1.UpdateRequest{Id: s.get("w").Summary.Id, Priority: &priority})
			}
			s.send(45, job("low", "cy", day, on("a", 1)))
			s.wantAt(50, "low", pending)
			if w, older := s.get("w").Summary, s.get("older").Summary; w.Start+3000 > older.Start {
				t.Errorf("%v does not go before %v", w, older)
			}
		})
	}
}

// On a the order is Bob, Cy, Ann, and on b it is Ann, Bob.
func TestTheWorkflowOfACircleWithLessWorkAheadOfItLeads(t *testing.T) {
	s := machines(t)
	s.send(0, job("ann-a", "ann", 20, on("a", 4)))
	s.send(0, job("bob-b", "bob", 5, on("b", 4)))
	s.send(22, job("cy-a", "cy", 10, on("a", 4)))
	s.send(35, job("busy", "zed", 1000, on("b", 4)))
	s.send(36, ranked(9, job("next", "zed", 1000, on("b", 4))))
	older := job("older", "ann", 3000, on("a", 4), on("b", 4))
	older.Held = new(true)
	s.send(37, older)
	s.send(38, job("w", "bob", 3000, on("a", 4), on("b", 4)))
	s.RunUntil(40)
	ask[*tuttiv1.UpdateResponse](s, parent, &tuttiv1.UpdateRequest{Id: s.get("older").Summary.Id, Held: new(false)})
	s.send(45, job("low", "cy", day, on("a", 1)))
	s.wantAt(50, "low", pending)
	if w, older := s.get("w").Summary, s.get("older").Summary; w.Start > older.Start {
		t.Errorf("%v does not go before %v", w, older)
	}
}
