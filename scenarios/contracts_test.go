package scenarios

import (
	"strings"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/lab/record"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

// withOnce runs a job "j" that may not be requeued, and on c its dependents "ok" and "notok".
func withOnce(t *testing.T, name string, runtime float64, test func(s *stage, queued tuttiv1.State)) {
	for queued, pieces := range map[tuttiv1.State][]trace.Piece{pending: {on("a", 2)}, waiting: {on("a", 2), on("b", 1)}} {
		t.Run(name+"/"+queued.String(), func(t *testing.T) {
			s := machines(t)
			j, ok, notOK := job("j", "ann", runtime, pieces...), job("ok", "ann", 1, on("c", 1)), job("notok", "ann", 1, on("c", 1))
			j.NoRequeue, j.Limit, ok.AfterOK, notOK.AfterNotOK = true, 2*hour, []string{"j"}, []string{"j"}
			s.send(0, j)
			s.send(5, ok)
			s.send(5, notOK)
			s.RunUntil(3 * minute)
			test(s, queued)
		})
	}
}

// loseInSilence silences the first machine of "j", and has its second fail, so that it is given up at the node timeout.
func (s *stage) loseInSilence(how string, length float64) {
	s.send(s.Now()+10, nodeDown(s.nodeOf("j", 1), 10))
	s.silence(how, s.nodeOf("j", 0), length)
}

// wantDependents checks, after the fence, that the one which the job's end calls for has run, and not the other.
func (s *stage) wantDependents(end tuttiv1.State) {
	s.t.Helper()
	ran, dropped := "ok", "notok"
	if end != completed {
		ran, dropped = dropped, ran
	}
	s.wantAt(17*minute, "j", end)
	s.wantAt(s.Now(), ran, completed)
	s.wantAt(s.Now(), dropped, tuttiv1.State_STATE_CANCELLED)
	if runs := s.finish(18 * minute).runs("j"); runs[0].Attempt != runs[len(runs)-1].Attempt {
		s.t.Errorf("it ran again: %v", runs)
	}
}

func TestAJobThatMayNotBeRequeuedGetsNoVerdictUntilItsMachineIsHeard(t *testing.T) {
	for how, end := range map[string]tuttiv1.State{trace.Isolate: completed, trace.Die: tuttiv1.State_STATE_FAILED} {
		withOnce(t, how, 4*minute, func(s *stage, _ tuttiv1.State) {
			s.silence(how, s.nodeOf("j", 0), 13*minute)
			s.send(6*minute, fault(trace.Kill, groups[core.GroupOf(s.Number("j"))], trace.Leader, 5))
			s.wantAt(16*minute-5, "j", unknown)
			s.wantAt(s.Now(), "ok", pending)
			s.wantAt(s.Now(), "notok", pending)
			s.wantDependents(end)
		})
	}
}

func TestASettledJobsDependentsGoByThatWordAfterItsFence(t *testing.T) {
	for word, end := range map[string]tuttiv1.State{record.Completed: completed, record.Failed: tuttiv1.State_STATE_FAILED} {
		withOnce(t, word, hour, func(s *stage, _ tuttiv1.State) {
			s.loseInSilence(trace.Isolate, 13*minute)
			s.send(7*minute, fault(trace.Kill, groups[core.GroupOf(s.Number("j"))], trace.Leader, 5))
			s.send(4*minute, &trace.Line{Update: "j", Settle: word}) // That is too soon.
			s.wantAt(4*minute+5, "j", unknown)
			s.send(6*minute, &trace.Line{Update: "j", Settle: word})
			s.wantAt(6*minute+5, "j", end)
			s.wantAt(14*minute, "ok", pending)
			s.wantAt(s.Now(), "notok", pending)
			s.wantDependents(end)
		})
	}
}

func TestAnAdminsWordThatItsMachineIsDeadFailsAJobThatMayNotBeRequeued(t *testing.T) {
	withOnce(t, "dead", hour, func(s *stage, _ tuttiv1.State) {
		node := s.nodeOf("j", 0)
		s.silence(trace.Die, node, 0)
		s.wantAt(6*minute, "j", unknown)
		ask[*tuttiv1.DrainResponse](s, "a", &tuttiv1.DrainRequest{Nodes: node, Dead: true})
		s.wantAt(6*minute+10, "j", tuttiv1.State_STATE_FAILED)
		s.wantAt(s.Now(), "notok", completed)
	})
}

func TestAReleaseFromADoubtOutlastsWordThatTheAttemptWasLost(t *testing.T) {
	withOnce(t, "released", hour, func(s *stage, _ tuttiv1.State) {
		s.loseInSilence(trace.Die, 5*minute)
		s.send(6*minute, &trace.Line{Update: "j", Rerun: true, Gates: trace.Gates{Held: new(false)}})
		s.finish(9*minute).wantRerun("j", 8*minute, 8*minute+10)
	})
}

func TestAStartThatIsLostWithItsMachineDoesNotFailAJobThatMayNotBeRequeued(t *testing.T) {
	s := machines(t)
	j := job("j", "ann", minute, on("a", 4))
	j.NoRequeue = true
	s.RunUntil(5)
	struck := false
	s.Watch(func(seen sim.Sighting) bool {
		if !struck && seen.Message.GetToAgent().GetStart() != nil {
			struck = true
			s.At(s.Now(), func() { s.silence(trace.Die, "a[1-4]", 20) })
		}
		return false
	})
	s.send(5, j)
	if reason := s.wantAt(minute, "j", pending).Reason; !strings.Contains(reason, "not known whether it began") {
		t.Errorf("the reason is %q", reason)
	}
	s.send(minute+1, &trace.Line{Update: "j", Rerun: true, Gates: trace.Gates{Held: new(false)}})
	s.finish(3 * minute).wantUndisturbed("j")
}

// A machine that takes the only word of a completion with it is like one that died a moment sooner.
func TestAJobThatMayBeRequeuedRunsAgainIfItsCompletionIsNeverHeard(t *testing.T) {
	s := machines(t)
	s.send(0, job("j", "ann", minute, on("a", 1)))
	s.RunUntil(30)
	s.silence(trace.Isolate, s.nodeOf("j", 0), hour)
	s.finish(5*minute).wantRerun("j", nodeTimeout, 30+nodeTimeout+stopping)
}
