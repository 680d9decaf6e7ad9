package scenarios

import (
	"slices"
	"testing"

	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/record"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

func gated(line *trace.Line, gates trace.Gates) *trace.Line {
	line.Gates = gates
	return line
}

func holding(id string, held bool) *trace.Line {
	return gated(&trace.Line{Update: id}, trace.Gates{Held: &held})
}

func (r result) wantFinal(id, state string) {
	r.t.Helper()
	if !slices.Contains(r.Finals, record.Final{ID: id, State: state}) {
		r.t.Errorf("%s is not %s: %v", id, state, r.Finals)
	}
}

func TestDependentsOnOtherSchedulersWaitOutTheParent(t *testing.T) {
	s := replicated(t)
	s.send(0, job("first", "ann", 10, on("a", 1)))
	s.send(1, gated(job("beside", "ann", 1, on("a", 1)), trace.Gates{AfterOK: []string{"first"}}))
	s.send(1, gated(job("across", "ann", 1, on("b", 1)), trace.Gates{AfterOK: []string{"first"}}))
	s.send(1, gated(job("rescue", "ann", 1, on("c", 1)), trace.Gates{AfterNotOK: []string{"first"}}))
	s.send(2, gated(job("w", "ann", 1, on("b", 1), on("c", 1)), trace.Gates{AfterOK: []string{"across"}, AfterAny: []string{"rescue"}}))
	s.send(5, fault(trace.Kill, parent, trace.AllReplicas, 25))
	s.send(15, fault(trace.Kill, "b", trace.Leader, 5))
	r := s.finish(60)
	r.wantStart("beside", 10, 10.5)
	r.wantStart("across", 30, 36)
	r.wantUndisturbed("w")
	r.wantFinal("rescue", record.Cancelled)
}

func TestDependencyIsRefusedUnlessItsJobIsKnownToExist(t *testing.T) {
	s := replicated(t)
	s.send(0, job("first", "ann", 10, on("a", 1)))
	s.RunUntil(1)
	submitAfter := func(id uint64) error {
		spec := job("next", "ann", 1, on("b", 1)).Spec(s.Zero())
		spec.After = []*tuttiv1.Dependency{{Kind: tuttiv1.Dependency_KIND_AFTER_ANY, Job: id}}
		_, err := sim.Ask[*tuttiv1.SubmitResponse](s.Sim, 2, &tuttiv1.SubmitRequest{Spec: spec})
		return err
	}
	if err := submitAfter(s.Number("first") + 1000); connect.CodeOf(err) != connect.CodeInvalidArgument {
		t.Errorf("a job that is yet to come gave %v", err)
	}
	s.Inject(fault(trace.Isolate, "c", trace.WholeCluster, 60))
	if err := submitAfter(1003); connect.CodeOf(err) != connect.CodeUnavailable {
		t.Errorf("a job out of reach gave %v", err)
	}
	if queued := s.status("b").Queued; queued != 0 {
		t.Errorf("%d jobs were saved", queued)
	}
}

func TestCancelledWorkflowIsNotOverWhileAPieceIsOutOfReach(t *testing.T) {
	s := replicated(t)
	s.send(0, gated(job("e", "ann", 100, on("a", 1), on("b", 1)), trace.Gates{Tasks: 2, Throttle: 1}))
	s.send(0, job("w", "ann", 100, on("a", 1), on("b", 1)))
	s.send(1, gated(job("next", "ann", 1, on("c", 1)), trace.Gates{AfterAny: []string{"w"}}))
	s.RunUntil(10)
	for _, agent := range s.Pick(2, trace.WholeCluster) {
		if agent.Agent != 0 {
			s.Strike(fault(trace.Isolate, "b", trace.OneAgent, 20), agent)
		}
	}
	s.send(11, &trace.Line{Cancel: "w"})
	s.send(11, &trace.Line{Cancel: "e", Task: new(0)})
	s.send(15, fault(trace.Kill, parent, trace.Leader, 5))
	r := s.finish(60)
	r.wantStart("next", 30, 40)
	r.wantStart("e_1", 30, 40)
}

func TestHeldWorkflowGivesUpItsPromise(t *testing.T) {
	s := replicated(t)
	s.book(30, 10, 8)
	s.send(1, job("behind", "bob", 35, on("a", 8)))
	s.send(5, holding("w", true))
	s.send(6, fault(trace.Kill, parent, trace.Leader, 5))
	s.send(50, holding("w", false))
	s.send(55, holding("w", true))
	r := s.finish(70)
	r.wantStart("behind", 5, 6)
	r.wantStart("w", 50, 51)
	r.wantUndisturbed("w")
	if late := r.Updates[2]; late.Answer != record.Refused {
		t.Errorf("holding a running workflow gave %+v", late)
	}
}

func TestRaisedWorkflowTakesALowerOnesHolds(t *testing.T) {
	s := replicated(t)
	s.send(0, job("busy", "bob", 30, on("a", 8)))
	s.send(1, job("early", "ann", 20, on("a", 8), on("b", 8)))
	s.send(2, job("late", "cat", 20, on("a", 8), on("b", 8)))
	s.send(5, &trace.Line{Update: "late", Priority: 1})
	s.send(6, fault(trace.Kill, "a", trace.Leader, 5))
	r := s.finish(120)
	r.wantStart("late", 30, 40)
	r.wantStart("early", 50, 80)
}

func TestJobThatMayNotBeRequeuedFailsWithItsNode(t *testing.T) {
	s := replicated(t)
	for _, line := range []*trace.Line{job("j", "ann", 30, on("a", 8)), job("w", "ann", 30, on("b", 8), on("c", 1))} {
		line.NoRequeue = true
		s.send(0, line)
	}
	s.send(10, nodeDown("a1,b1", 5))
	r := s.finish(60)
	r.wantFinal("j", record.Failed)
	r.wantFinal("w", record.Failed)
}

func TestHeldArraysRequeuedTaskWaitsForTheRelease(t *testing.T) {
	s := replicated(t)
	s.send(0, gated(job("j", "ann", 20, on("a", 8)), trace.Gates{Tasks: 2, Throttle: 1}))
	s.send(0, gated(job("e", "ann", 20, on("b", 8), on("c", 1)), trace.Gates{Tasks: 2, Throttle: 1}))
	s.send(7, fault(trace.Kill, parent, trace.Leader, 5))
	s.send(7, fault(trace.Kill, "a", trace.Leader, 5))
	s.send(15, nodeDown("a1,b1", 2))
	for _, array := range []string{"j", "e"} {
		s.send(5, holding(array, true))
		// The requeued task must have given up its turn to this one.
		s.send(30, &trace.Line{Update: array, Task: new(1), Gates: trace.Gates{Held: new(false)}})
		s.send(70, holding(array, false))
	}
	s.RunUntil(6)
	for _, task := range []string{"j_0", "e_0"} {
		if got := s.get(task).Summary; got.State != tuttiv1.State_STATE_RUNNING || got.Start == 0 || got.Cause != 0 {
			t.Errorf("a running task of a held array is shown as %v", got)
		}
	}
	r := s.finish(120)
	for _, array := range []string{"j", "e"} {
		r.wantStart(array+"_1", 30, 33)
		r.wantCompleted(array+"_0", array+"_1")
		if runs := r.runs(array + "_0"); runs[len(runs)-1].Start < 70 {
			t.Errorf("%s_0 ran again at %.3f, while its array was held", array, runs[len(runs)-1].Start)
		}
	}
}

func TestReleaseReachesATaskThatRanThroughTheHold(t *testing.T) {
	s := replicated(t)
	s.send(0, gated(job("j", "ann", 20, on("a", 8)), trace.Gates{Tasks: 2, Throttle: 1}))
	s.send(0, gated(job("e", "ann", 20, on("b", 8), on("c", 1)), trace.Gates{Tasks: 2, Throttle: 1}))
	for _, array := range []string{"j", "e"} {
		s.send(5, holding(array, true))
		s.send(10, holding(array, false))
	}
	s.send(15, nodeDown("a1,b1", 2))
	s.finish(80).wantCompleted("j_0", "j_1", "e_0", "e_1")
}
