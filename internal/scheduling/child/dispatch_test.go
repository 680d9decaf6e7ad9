package child

import (
	"strings"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/coretest"
	"tutti/internal/scheduling/jobspec"
)

func TestLargeScriptsAreLaunchedAFewAtATimeAndInOrder(t *testing.T) {
	r, s := newRig(t), spec("ann", 1, 100, 100)
	s.Array = &tuttiv1.Array{Indices: "1-15"}
	s.Pieces[0].Script = &tuttiv1.Script{Text: strings.Repeat("#", jobspec.MaxScript)}
	coretest.Call(r.Child, "admin", &tuttiv1.SubmitRequest{Spec: s})
	coretest.Call(r.Child, "admin", &tuttiv1.SubmitRequest{Spec: spec("ann", 1, 100, 100)})
	// The agent hears none of this, so no start is confirmed.
	next := jobspec.TaskID(1001, 0)
	wantOrdered := func(seconds float64, want int) {
		t.Helper()
		r.host.Time = core.Time(at(seconds))
		r.host.Settle(r.Child)
		sent := r.host.Drain()
		for _, order := range sent {
			if job := order.Message.GetToAgent().GetStart().GetJob(); job != next {
				t.Fatalf("job %d was started when it was the turn of %d", job, next)
			}
			next += core.MaxGroups
		}
		if len(sent) != want {
			t.Fatalf("at %g s, %d starts were ordered, want %d", seconds, len(sent), want)
		}
	}
	wantOrdered(0, scriptsInFlight/jobspec.MaxScript)
	wantOrdered(1, 0)
	wantOrdered(core.StartDeadline.Seconds(), 16-scriptsInFlight/jobspec.MaxScript)
}
