package scenarios

import (
	"fmt"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/trace"
	"tutti/internal/scheduling/jobspec"
)

// halfCancelled has an heir on b, which waits for any end of first on a, and has had the first round of a cancel.
func halfCancelled(t *testing.T, first *trace.Line) (*stage, *tuttiv1.ChangeRequest) {
	s, heir := replicated(t), job("heir", "ann", hour, on("b", 1))
	heir.AfterAny = []string{"first"}
	s.send(0, first)
	s.send(1, heir)
	s.RunUntil(5)
	request := &tuttiv1.ChangeRequest{Ids: []uint64{s.Number("heir")}, Cancel: true, Key: "k", Step: tuttiv1.ChangeRequest_STEP_PREPARE}
	ask[*tuttiv1.ChangeResponse](s, "b", request)
	return s, request
}

func timingOutAt(limit float64, nodes int32) *trace.Line {
	line := job("first", "ann", day, on("a", nodes))
	line.Limit = limit
	return line
}

func TestAnUnfinishedCancelLeavesTheHeirOfAJobThatFailsByItself(t *testing.T) {
	for _, limit := range []float64{10, 100} {
		t.Run(fmt.Sprint(limit), func(t *testing.T) {
			s, _ := halfCancelled(t, timingOutAt(limit, 1))
			s.wantAt(200, "heir", running)
		})
	}
}

func TestACancelThatIsAbandonedLateLeavesNothing(t *testing.T) {
	s, request := halfCancelled(t, job("first", "ann", day, on("a", 1)))
	s.RunUntil(30)
	request.Step = tuttiv1.ChangeRequest_STEP_ABANDON
	ask[*tuttiv1.ChangeResponse](s, "b", request)
	ask[*tuttiv1.CancelResponse](s, "a", &tuttiv1.CancelRequest{Id: s.Number("first")})
	s.wantAt(100, "heir", running)
}

func TestACancelWhoseCommandHasDiedIsForgotten(t *testing.T) {
	s, _ := halfCancelled(t, job("first", "ann", day, on("a", 1)))
	s.send(60, fault(trace.Kill, "b", trace.Leader, 5))
	s.RunUntil(700)
	ask[*tuttiv1.CancelResponse](s, "a", &tuttiv1.CancelRequest{Id: s.Number("first")})
	s.wantAt(750, "heir", running)
}

// The array ends in the state of its first task, though it is the cancel that ends it.
func TestAnHeirThatMissesTheSecondRoundIsCancelledWithAPartlyFailedArray(t *testing.T) {
	array := timingOutAt(10, 8)
	array.Tasks = 20
	s, _ := halfCancelled(t, array)
	s.RunUntil(60 + jobspec.PreparedLife.Seconds())
	ask[*tuttiv1.CancelResponse](s, "a", &tuttiv1.CancelRequest{Id: s.Number("first")})
	s.wantAt(150, "first", tuttiv1.State_STATE_TIMEOUT)
	s.wantCancelledUnstarted("heir")
}
