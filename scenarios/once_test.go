package scenarios

import (
	"fmt"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/lab/record"
	"tutti/internal/lab/trace"
	"tutti/internal/scheduling/jobspec"
)

func TestAJobThatMayNotBeRequeuedRunsOnThroughTenMinutesOfSilence(t *testing.T) {
	for _, how := range []string{trace.Isolate, trace.Pause} {
		withOnce(t, how, 15*minute, func(s *stage, _ tuttiv1.State) {
			s.silence(how, s.nodeOf("j", 0), 10*minute)
			s.send(6*minute, fault(trace.Kill, "a", trace.Leader, 5))
			s.wantAt(12*minute, "j", unknown)
			s.wantAt(14*minute, "j", running)
			s.wantDependents(completed)
		})
	}
}

func TestAJobThatMayNotBeRequeuedGivesItsOtherNodesBackAtItsLimit(t *testing.T) {
	withOnce(t, "dead", 3*hour, func(s *stage, queued tuttiv1.State) {
		s.silence(trace.Die, s.nodeOf("j", 0), 0)
		s.send(4*minute, job("next", "bob", 1, on("a", 3)))
		s.wantAt(2*hour-minute, "j", unknown)
		s.wantAt(2*hour+2*minute, "next", completed)
		s.wantAt(s.Now(), "j", queued)
		s.finish(2*hour + 5*minute)
	})
}

func TestAJobThatMayNotBeRequeuedIsThawedIfItReturnsFrozen(t *testing.T) {
	withOnce(t, "cut off", 20*minute, func(s *stage, _ tuttiv1.State) {
		s.silence(trace.Isolate, s.nodeOf("j", 0), 14*minute)
		s.send(16*minute, fault(trace.Kill, "a", trace.Leader, 5))
		s.wantAt(30*minute, "j", completed)
		s.finish(31 * minute)
	})
}

func TestAJobThatMayNotBeRequeuedAndIsCutOffWholeIsThawedEvenAfterItsLimit(t *testing.T) {
	s := machines(t)
	j := job("j", "ann", 20*minute, on("a", 2))
	j.NoRequeue, j.Limit = true, 25*minute
	s.send(0, j)
	s.RunUntil(3 * minute)
	first, second := s.nodeOf("j", 0), s.nodeOf("j", 1)
	s.silence(trace.Isolate, first, 40*minute)
	s.silence(trace.Isolate, second, 40*minute+20)
	s.wantAt(42*minute, "j", unknown)
	s.wantAt(55*minute, "j", completed)
	s.finish(56 * minute)
}

func TestAJobThatMayNotBeRequeuedCanBeSettledWhileItWaitsForItsMachine(t *testing.T) {
	for word, end := range map[string]tuttiv1.State{record.Completed: completed, record.Failed: tuttiv1.State_STATE_FAILED} {
		for how, length := range map[string]float64{trace.Die: 0, trace.Isolate: 5 * minute} {
			withOnce(t, word+"/"+how, hour, func(s *stage, _ tuttiv1.State) {
				s.silence(how, s.nodeOf("j", 0), length)
				s.send(6*minute, &trace.Line{Update: "j", Settle: word})
				s.send(6*minute+1, fault(trace.Kill, groups[core.GroupOf(s.Number("j"))], trace.Leader, 5))
				s.wantAt(7*minute, "ok", pending)
				s.wantAt(s.Now(), "notok", pending)
				s.wantDependents(end)
			})
		}
	}
}

func TestAPlainReleaseGivesNoSecondRunToAJobThatMayNotBeRequeued(t *testing.T) {
	withOnce(t, "released", hour, func(s *stage, _ tuttiv1.State) {
		s.loseInSilence(trace.Die, 5*minute)
		for i, held := range []bool{false, true, false} {
			s.send(6*minute+float64(i), &trace.Line{Update: "j", Gates: trace.Gates{Held: &held}})
		}
		s.wantDependents(tuttiv1.State_STATE_FAILED)
	})
}

func TestASettlementAndLateWordLeaveOneVerdict(t *testing.T) {
	for _, after := range []float64{-0.1, 0.001, 0.05, 0.3, 1, 5} {
		withOnce(t, fmt.Sprint(after), 4*minute, func(s *stage, _ tuttiv1.State) {
			s.silence(trace.Pause, s.nodeOf("j", 0), 13*minute)
			s.send(16*minute+after, &trace.Line{Update: "j", Settle: record.Failed})
			s.send(16*minute+after, fault(trace.Kill, groups[core.GroupOf(s.Number("j"))], trace.Leader, 5))
			s.RunUntil(16*minute + 15)
			s.wantDependents(s.summaryOf(groups[core.GroupOf(s.Number("j"))], s.Number("j")).State)
		})
	}
}

func TestATaskInDoubtOutlastsItsArraysReleaseAndKeepsItsTurnOnceSettled(t *testing.T) {
	for group, pieces := range map[string][]*tuttiv1.Piece{
		"a":    {{Cluster: "a", Nodes: 2}},
		parent: {{Cluster: "a", Nodes: 2}, {Cluster: "b", Nodes: 1, Or: []*tuttiv1.Piece{{Cluster: "c", Nodes: 1}}}},
	} {
		t.Run(group, func(t *testing.T) {
			s := machines(t)
			spec := &tuttiv1.JobSpec{Limit: hour, Pieces: pieces, NoRequeue: true, Array: &tuttiv1.Array{Indices: "1-3", Throttle: 1}}
			array := ask[*tuttiv1.SubmitResponse](s, group, &tuttiv1.SubmitRequest{Spec: spec}).Job.Id
			wantAt := func(at float64, task int, state tuttiv1.State, cause tuttiv1.Cause) {
				t.Helper()
				s.RunUntil(at)
				if got := s.summaryOf(group, jobspec.TaskID(array, task)); state != 0 && got.State != state || got.Cause != cause {
					t.Fatalf("task %d is %v", task, got)
				}
			}
			s.RunUntil(3 * minute)
			s.silence(trace.Isolate, "a1", 6*minute)
			s.send(4*minute, nodeDown("a2", 10))
			s.RunUntil(6 * minute)
			for _, held := range []bool{true, false} {
				ask[*tuttiv1.UpdateResponse](s, group, &tuttiv1.UpdateRequest{Id: array, Held: &held})
			}
			wantAt(7*minute, 0, 0, tuttiv1.Cause_CAUSE_HELD_AFTER_TRIES)
			for range 2 {
				ask[*tuttiv1.UpdateResponse](s, group, &tuttiv1.UpdateRequest{Id: array, Settle: completed, Key: "once"})
			}
			s.send(7*minute+5, fault(trace.Kill, group, trace.Leader, 5))
			wantAt(8*minute, 1, 0, tuttiv1.Cause_CAUSE_THROTTLE)
			wantAt(10*minute, 0, completed, 0)
			wantAt(s.Now(), 1, running, 0)
			wantAt(s.Now(), 2, 0, tuttiv1.Cause_CAUSE_THROTTLE)
		})
	}
}

// Its other nodes went back at its limit, so it cannot be thawed. The verdict still waits for the machine's own word.
func TestAJobThatMayNotBeRequeuedAndIsAwayPastItsLimitEndsOnlyAsItsMachineSays(t *testing.T) {
	for runtime, end := range map[float64]tuttiv1.State{10 * minute: completed, hour: tuttiv1.State_STATE_FAILED} {
		withOnce(t, end.String(), runtime, func(s *stage, queued tuttiv1.State) {
			s.silence(trace.Isolate, s.nodeOf("j", 0), 2*hour+7*minute)
			s.wantAt(2*hour+9*minute, "j", queued)
			s.wantAt(s.Now(), "ok", pending)
			s.wantAt(s.Now(), "notok", pending)
			s.wantAt(2*hour+11*minute, "j", end)
			s.finish(2*hour + 12*minute)
		})
	}
}
