package scenarios

import (
	"testing"

	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

// A silent machine keeps the workflow from being shown as running.
func TestACancelOfQueuedJobsLeavesAPromisedWorkflowOnceItIsDue(t *testing.T) {
	for at, refused := range map[float64]bool{50: false, 100.2: true} {
		t.Run("", func(t *testing.T) {
			s := machines(t)
			s.book(100, hour, 4)
			s.RunUntil(10)
			id := s.get("w").Summary.Id
			s.At(99.9, func() { s.silence(trace.Isolate, "b4", 3) })
			s.RunUntil(at)
			_, err := sim.Ask[*tuttiv1.CancelResponse](s.Sim, core.ParentGroup, &tuttiv1.CancelRequest{Id: id, OnlyQueued: true})
			if (connect.CodeOf(err) == connect.CodeFailedPrecondition) != refused || !refused && err != nil {
				t.Errorf("at %v it gave %v", at, err)
			}
		})
	}
}
