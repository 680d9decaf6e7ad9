package scenarios

import (
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/knownbug"
	"tutti/internal/lab/sim"
)

func TestKnownARestoredParentForgetsALaterWorkflow(t *testing.T) {
	s := replicated(t)
	s.restore(parent, 5, 40, 50)
	s.send(10, job("done", "ann", 5, on("a", 1), on("b", 1)))
	s.RunUntil(35)
	id := s.wantFate("done", tuttiv1.State_STATE_COMPLETED, "").Summary.Id
	s.RunUntil(70)
	_, err := sim.Ask[*tuttiv1.GetResponse](s.Sim, core.ParentGroup, &tuttiv1.GetRequest{Id: id})
	knownbug.Expect(t, "E7", err)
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
