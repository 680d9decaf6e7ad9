package parent

import (
	"strings"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

func (r *rig) wantEvents(want string) {
	r.Helper()
	var words []string
	for _, event := range response[*tuttiv1.EventsResponse](r, r.call("ann", &tuttiv1.EventsRequest{})).Events {
		words = append(words, event.Event)
	}
	if got := strings.Join(words, " "); got != want {
		r.Fatalf("the events are %q, want %q", got, want)
	}
}

func TestACancelThatCrossesAStartIsToldAfterIt(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		then func(*rig)
		want string
	}{
		"both have started": {func(r *rig) { r.report(b, running(b, core.LeaseStep)) }, "started cancelled"},
		"under a new leader": {func(r *rig) {
			r.failOver()
			r.open(b, running(b, core.LeaseStep))
		}, "started cancelled"},
		"one never does": {func(r *rig) {
			r.report(a, over(a, wire.Outcome_OUTCOME_CANCELLED, 100))
			r.report(b, over(b, wire.Outcome_OUTCOME_NOT_STARTED, 100))
		}, "cancelled"},
		"one is silent": {func(r *rig) {
			r.failOver()
			r.until(104)
		}, "cancelled"},
	} {
		t.Run(name, func(t *testing.T) {
			r := going(t)
			r.until(100)
			r.call("ann", &tuttiv1.CancelRequest{Id: first})
			r.report(a, running(a, core.LeaseStep))
			c.then(r)
			r.wantEvents("submitted promised " + c.want)
			r.until(120)
			r.wantEvents("submitted promised " + c.want)
			if job := r.job(); (job.Summary.Start != 0) != strings.HasPrefix(c.want, "started") {
				t.Errorf("it is shown as %v", job.Summary)
			}
		})
	}
}
