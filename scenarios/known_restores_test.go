package scenarios

import (
	"math"
	"strings"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/knownbug"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
	"tutti/internal/scheduling/jobspec"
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

// chargeThroughARestore cancels a job that ran at a backup, and had completed by its cluster's restore. It returns by how much its charge falls short.
func chargeThroughARestore(s *stage) float64 {
	s.send(1, job("j", "ann", 25, trace.Piece{Cluster: "a", Nodes: 2, Exclude: "a4"}))
	s.restore("a", 20, 40, 45)
	s.RunUntil(10)
	ran := 2 * (20 - s.shownStart("j", running))
	ask[*tuttiv1.CancelResponse](s, "a", &tuttiv1.CancelRequest{Id: s.wantAt(80, "j", pending).Id})
	return ran - s.wantAt(85, "j", tuttiv1.State_STATE_CANCELLED).NodeSeconds
}

func TestARestoredJobIsChargedUpToTheBackup(t *testing.T) {
	if short := chargeThroughARestore(machines(t)); math.Abs(short) > 2 {
		t.Errorf("its charge is %.1f node-seconds short", short)
	}
}

func TestARestoredJobIsChargedUpToTheBackupThoughAnotherAgentWasQuiet(t *testing.T) {
	s := machines(t)
	s.At(18.5, func() { s.silence(trace.Isolate, "a4", 3) })
	if short := chargeThroughARestore(s); math.Abs(short) > 2 {
		t.Errorf("its charge is %.1f node-seconds short", short)
	}
}

// findAgain has one restore lose a job that times out, and a second bring it back, to be released. It has a dependent on another cluster.
func findAgain(t *testing.T, gates trace.Gates) *stage {
	s, first := replicated(t), job("first", "ann", 100, on("a", 1))
	first.Limit = 43
	s.restore("a", 5, 25, 30)
	s.restore("a", 20, 50, 55)
	s.send(10, first)
	s.send(12, gated(job("next", "ann", 5, on("b", 1)), gates))
	s.send(65, &trace.Line{Update: "first", Gates: trace.Gates{Held: new(false)}})
	return s
}

func TestTheDependentOfALostJobDoesNotSayThatItCanNeverStart(t *testing.T) {
	s := findAgain(t, trace.Gates{AfterAny: []string{"first"}})
	if reason := s.wantAt(45, "next", pending).Reason; !strings.HasPrefix(reason, jobspec.NeedsLost) {
		t.Errorf("it says %q", reason)
	}
	s.wantAt(150, "next", completed)
}

func TestAnAfternotokThatKeepsWaitingIsMetByAJobThatASecondRestoreHasFound(t *testing.T) {
	s := findAgain(t, trace.Gates{AfterNotOK: []string{"first"}, KeepWaiting: true})
	s.wantAt(150, "first", tuttiv1.State_STATE_TIMEOUT)
	s.wantAt(150, "next", completed)
}
