package child

import (
	"cmp"
	"slices"
	"strings"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/wire"
)

// withAttempt returns a history with the events of an attempt that has started, in order among those that were noted as it ran.
func withAttempt(history []*tuttiv1.Event, run *wire.RunStatus) []*tuttiv1.Event {
	events, from := eventsOf(run), len(history)
	start := events[0].At
	for from > 0 && history[from-1].At > start && !strings.HasPrefix(history[from-1].Text, "requeued") {
		from--
	}
	history = slices.Concat(history, events)
	slices.SortStableFunc(history[from:], func(a, b *tuttiv1.Event) int { return cmp.Compare(max(a.At, start), max(b.At, start)) })
	return history
}
