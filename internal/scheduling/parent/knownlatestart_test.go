package parent

import (
	"errors"
	"slices"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/knownbug"
)

func TestAStartThatIsHeardOfLongAfterItsCancelHasAnEvent(t *testing.T) {
	t.Parallel()
	r := going(t)
	r.until(100)
	r.call("ann", &tuttiv1.CancelRequest{Id: first})
	r.report(a, running(a, core.LeaseStep))
	r.until(104)
	r.report(b, running(b, core.LeaseStep))
	var wrong error
	events := response[*tuttiv1.EventsResponse](t, r.call("ann", &tuttiv1.EventsRequest{})).Events
	if !slices.ContainsFunc(events, func(event *tuttiv1.JobEvent) bool { return event.Event == "started" }) {
		wrong = errors.New("it ran on both clusters with no started event")
	}
	knownbug.Expect(t, "Q14", wrong)
}
