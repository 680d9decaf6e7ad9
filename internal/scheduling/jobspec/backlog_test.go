package jobspec

import (
	"fmt"
	"slices"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/wire"
)

// missed sends so many signals, in streaks of a length, and reports what a node that has had some is not given.
func missed(count, streak, had int) error {
	var sent *wire.Signals
	var all []*tuttiv1.Signal
	for i := range count {
		all = append(all, &tuttiv1.Signal{Number: int32(10 + i/streak%3)})
		sent = WithSignal(sent, all[i])
	}
	if got := SignalsAfter(sent, uint32(had)); !slices.EqualFunc(got, all[had:], func(a, b *tuttiv1.Signal) bool { return a.Number == b.Number }) {
		return fmt.Errorf("after %d of %d signals, in streaks of %d, a node is given %d, or the wrong ones", had, count, streak, len(got))
	}
	return nil
}

func TestANodeThatWasAwayIsGivenEverySignalInOrder(t *testing.T) {
	for _, c := range [][3]int{{3, 1, 0}, {3, 1, 3}, {65, 1, 0}, {300, 7, 100}, {300, 7, 290}, {keptStreaks, 1, 0}, {20000, 5000, 1}} {
		if err := missed(c[0], c[1], c[2]); err != nil {
			t.Error(err)
		}
	}
}
