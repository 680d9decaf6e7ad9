package scenarios

import (
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/knownbug"
	"tutti/internal/lab/sim"
)

func TestKnownARestoredParentForgetsALaterWorkflowAndItsKey(t *testing.T) {
	s := replicated(t)
	s.restore(parent, 5, 40, 50)
	line := job("done", "ann", 5, on("a", 1), on("b", 1))
	s.send(10, line)
	s.RunUntil(35)
	first := s.wantFate("done", tuttiv1.State_STATE_COMPLETED, "").Summary.Id
	s.RunUntil(70)
	again, _ := sim.Ask[*tuttiv1.SubmitResponse](s.Sim, core.ParentGroup, &tuttiv1.SubmitRequest{Spec: line.Submission(s.Zero(), s.Number)})
	second := again.GetJob().GetId()
	knownbug.Expect(t, "E7", errorIf(second != 0 && second != first, "the key of job %d has made job %d", first, second))
}

func TestKnownClocksThatAreWrongAlikeAreBelieved(t *testing.T) {
	s := newStage(t, 8, noTimeServer)
	for _, group := range groups {
		s.blackout(group, 5, 10, hour)
	}
	s.send(20, notBefore(50, job("j", "ann", 100, on("a", 1))))
	s.RunUntil(44)
	knownbug.Expect(t, "E27", errorIf(s.get("j").Summary.State == tuttiv1.State_STATE_RUNNING, "it runs over 5 s before its begin time"))
}

func TestKnownAClusterThatBootsAloneWithNoTimeServerRefusesCalls(t *testing.T) {
	s := newStage(t, 8, noTimeServer)
	s.blackout(parent, hour, 0, 0)
	s.blackout("a", 5, 0, 0)
	s.RunUntil(2 * minute)
	s.status("b")
	_, refusal := sim.Ask[*tuttiv1.SubmitResponse](s.Sim, 1, &tuttiv1.SubmitRequest{Spec: job("j", "ann", 5, on("a", 1)).Submission(s.Zero(), s.Number)})
	knownbug.Expect(t, "E41", refusal)
}
