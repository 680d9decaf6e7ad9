package scenarios

import (
	"fmt"
	"testing"

	"tutti/api/tuttiv1"
)

// A workflow with no_requeue fails if a piece starts alone, so one that waits or completes never did.
func TestSlowDisksNeverStartOneSideAlone(t *testing.T) {
	t.Parallel()
	for _, slow := range [][]string{{"a"}, {"parent"}, {"a", "parent"}} {
		for _, write := range []float64{0.3, 0.5, 0.6, 0.7, 0.783, 0.8, 0.898, 0.9, 1, 1.036, 1.059, 1.1, 1.3} {
			t.Run(fmt.Sprint(slow, write), func(t *testing.T) {
				s := replicated(t)
				for _, group := range slow {
					s.send(4, slowDisks(group, write, hour))
				}
				ids := []string{"first", "second", "third"}
				for i, id := range ids {
					w := job(id, "wendy", 10, on("a", 2), on("b", 2))
					w.NoRequeue = true
					s.send(4.1+float64(i)*7.3, w)
				}
				s.RunUntil(2 * minute)
				for _, id := range ids {
					got := s.get(id).Summary
					if mayWait := write*float64(len(slow)) > 0.75; got.State != completed && (!mayWait || got.State == tuttiv1.State_STATE_FAILED) {
						t.Errorf("%s is %v: %s", id, got.State, got.Reason)
					}
				}
			})
		}
	}
}

func TestAStallThatHasPassedCostsNoStart(t *testing.T) {
	t.Parallel()
	for _, group := range []string{"parent", "a"} {
		for _, start := range []float64{20, 22.3, 60} {
			t.Run(fmt.Sprint(group, start), func(t *testing.T) {
				s := replicated(t)
				s.book(start, 5, 2)
				s.send(10, slowDisks(group, 7, 1))
				other := job("other", "olga", 5, on("a", 1), on("b", 1))
				other.Held = new(true)
				s.send(10.1, other)
				s.RunUntil(start + 12)
				if w := s.get("w"); w.Summary.State != completed {
					t.Errorf("it is %v: %s", w.Summary.State, w.Summary.Reason)
				}
			})
		}
	}
}
