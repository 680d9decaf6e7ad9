package scenarios

import (
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/knownbug"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

func TestKnownAJobThatRunsOnceFailsForAMachineThatIsFrozenPastItsLimit(t *testing.T) {
	withOnce(t, "frozen", hour, func(s *stage, _ tuttiv1.State) {
		s.silence(trace.Isolate, s.nodeOf("j", 0), 2*hour+7*minute)
		s.RunUntil(2*hour + 11*minute)
		j := s.get("j").Summary
		knownbug.Expect(s.t, "E12: frozen past its limit", errorIf(j.State == tuttiv1.State_STATE_FAILED, "%s", j.Reason))
	})
}

func TestKnownASickRackHasItsFirstUsersJobHeld(t *testing.T) {
	s := newStage(t, 64, sim.Options{})
	s.send(0, prolog("a[1-64]", 1, 2))
	s.send(0, ailing("a[17-64]", "prolog"))
	s.send(1, job("j", "jo", 10, on("a", 1)))
	s.RunUntil(3 * minute)
	j := s.get("j").Summary
	knownbug.Expect(t, "E45: whose fault a prolog's failure is", errorIf(j.Cause == tuttiv1.Cause_CAUSE_HELD_AFTER_TRIES, "%s", j.Reason))
}

func TestAStageInThatEndsWithNoLeaderIsChargedInFull(t *testing.T) {
	s := onShift(t, sim.Options{Full: true})
	s.send(1, job("j", "ann", 1, staging(on("a", 4), 100)))
	s.send(48, fault(trace.Kill, "a", trace.AllReplicas, 10))
	if used := s.wantAt(200, "j", completed).NodeSeconds; used < 200 || used > 206 {
		t.Errorf("it is charged %.0f node-seconds of 204", used)
	}
}

func TestKnownAPrologIsToldThatSparesAreTheJobsNodes(t *testing.T) {
	s, told := withPrologs(t, 16, 10, true), 0
	s.Watch(func(seen sim.Sighting) bool {
		if nodes := seen.Message.GetToAgent().GetPrepare().GetJob().GetSetting().GetNodes(); nodes != "" {
			told = max(told, len(expandList(t, nodes)))
		}
		return false
	})
	s.send(5, job("w", "wendy", 10, on("a", 8), on("b", 8)))
	s.wantAt(5*minute, "w", completed)
	knownbug.Expect(t, "E36", errorIf(told > 8, "a piece has 8 nodes, and its prolog is told of %d", told))
}
