package parent

import (
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

func TestACancelledTaskThatIsFencedOutsideTheThrottleIsNotLetIn(t *testing.T) {
	r, s := newRig(t), spec("a", "b")
	s.Array = &tuttiv1.Array{Indices: "1-3", Throttle: 1}
	r.submit(s)
	inside, lost, last := jobspec.TaskID(first, 0), jobspec.TaskID(first, 1), jobspec.TaskID(first, 2)
	r.losses[lost] = []*rows.ParentLoss{{Job: lost, Attempt: 1, Groups: []int32{a, b}, Runs: []*wire.RunStatus{{Unheard: "n1", Fence: at(800)}, {}}}}
	for _, id := range []uint64{lost, inside} {
		response[*tuttiv1.CancelResponse](t, r.call("ann", &tuttiv1.CancelRequest{Id: id}))
	}
	r.until(1)
	if r.running.dying[lost] == nil || !r.live[last].eligible() {
		t.Errorf("the lost task is %v, and the last has the ticket %v", r.running.dying[lost], r.live[last].row.Ticket)
	}
}
