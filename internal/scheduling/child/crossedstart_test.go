package child

import (
	"slices"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/coretest"
)

func TestAJobThatIsCancelledAsItStartsIsToldOfAsStarted(t *testing.T) {
	t.Parallel()
	for _, heard := range []bool{true, false} {
		r := newRig(t)
		r.until(10)
		submitted := coretest.Call(r.Child, "admin", &tuttiv1.SubmitRequest{Spec: spec("ann", 1, 100, 100)})
		r.host.Settle(r.Child) // The order to start is on its way.
		id := submitted.Response.(*tuttiv1.SubmitResponse).Job.Id
		coretest.Call(r.Child, "admin", &tuttiv1.CancelRequest{Id: id})
		r.host.Settle(r.Child)
		want := []string{"submitted", "started", "cancelled"}
		if !heard {
			want = slices.Delete(want, 1, 2)
			r.leadAlone(r.site)
			r.host.Time = r.host.Time.Add(core.StartDeadline)
			r.host.Drain()
		}
		r.settle()
		var got []string
		for _, event := range call[*tuttiv1.EventsResponse](r, &tuttiv1.EventsRequest{}).Events {
			got = append(got, event.Event)
		}
		if !slices.Equal(got, want) {
			t.Errorf("the events are %v, want %v", got, want)
		}
	}
}
