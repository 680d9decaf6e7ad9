package jobspec

import (
	"slices"
	"testing"

	"tutti/api/tuttiv1"
)

func TestAFullHistoryKeepsItsRunsAndItsLatestEvents(t *testing.T) {
	history := []*tuttiv1.Event{{Text: "submitted"}}
	for run := 1; run <= 100; run++ {
		for _, text := range []string{"promised", "requeued: it never started", "promised", "moved", "started on a", "signalled", "requeued: a node failed"} {
			history = Trim(append(history, &tuttiv1.Event{Text: text}), 1, 64)
		}
		starts := len(slices.DeleteFunc(slices.Clone(history), func(event *tuttiv1.Event) bool { return !IsStart(event) }))
		if n := len(history); n > 64 || starts < min(run, 28) || history[0].Text != "submitted" || history[n-4].Text != "moved" {
			t.Fatalf("after %d runs it has %d, in %v", run, starts, history)
		}
	}
}
