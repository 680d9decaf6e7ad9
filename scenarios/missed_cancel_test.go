package scenarios

import (
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/lab/trace"
)

func TestASchedulerThatMissesTheSecondRoundOfACancelLearnsOfItFromTheOthers(t *testing.T) {
	for _, killed := range []string{"", "a", parent} {
		t.Run("with a leader killed on "+killed, func(t *testing.T) {
			s := entangled(t)
			s.changeAll(&tuttiv1.ChangeRequest{Cancel: true}, func(group int, request *tuttiv1.ChangeRequest) error {
				if group == core.ParentGroup && request.Step == 0 {
					return errSilent
				}
				return nil
			}, "first", "flow")
			if killed != "" {
				s.send(s.Now()+10, fault(trace.Kill, killed, trace.Leader, minute))
			}
			s.RunUntil(15 * minute)
			if first, flow := s.get("first").Summary, s.get("flow").Summary; first.State != tuttiv1.State_STATE_CANCELLED || flow.State != first.State || flow.NodeSeconds > 0 {
				t.Errorf("the job is %v, and the workflow %v", first, flow)
			}
		})
	}
}
