package scenarios

import (
	"fmt"
	"testing"

	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
	"tutti/internal/scheduling/jobspec"
)

func (s *stage) repeatToParent(line *trace.Line) (uint64, error) {
	answer, err := sim.Ask[*tuttiv1.SubmitResponse](s.Sim, core.ParentGroup, &tuttiv1.SubmitRequest{Spec: line.Submission(s.Zero(), s.Number)})
	return answer.GetJob().GetId(), err
}

func TestNoKeyRunsItsWorkflowAgainAfterTheParentsRestore(t *testing.T) {
	s := replicated(t)
	s.restore(parent, 5, 60, 70)
	done, array := job("done", "ann", 5, on("a", 1), on("b", 1)), job("array", "ann", 5, on("a", 1), on("b", 1))
	array.Tasks = 2
	going, waiting := job("going", "ann", hour, on("a", 1), on("b", 1)), notBefore(5*hour, job("waiting", "ann", 5, on("a", 1), on("b", 1)))
	for _, line := range []*trace.Line{done, array, going, waiting} {
		s.send(10, line)
	}
	s.RunUntil(90)
	for _, line := range []*trace.Line{done, array} {
		if id, err := s.repeatToParent(line); jobspec.ExpiredIn(err).GetId() != s.Number(line.ID) {
			t.Errorf("the key of %s gave %d, %v", line.ID, id, err)
		}
	}
	if id, err := s.repeatToParent(going); id != s.Number("going") {
		t.Errorf("the key of a running workflow gave %d, %v", id, err)
	}
	if _, err := s.repeatToParent(waiting); err != nil {
		t.Errorf("one that never ran cannot be submitted again: %v", err)
	}
}

func TestARestoredParentTakesAKeyOnlyOnceItsClustersHaveToldAllOfTheirs(t *testing.T) {
	s := newStage(t, 1200, sim.Options{Full: true})
	s.restore(parent, 5, 60, 70)
	var last *trace.Line
	for i := range 1100 {
		last = job(fmt.Sprint("w", i), "ann", 5, on("a", 1), on("b", 1))
		s.send(10+float64(i/1099), last)
	}
	s.send(62, fault(trace.Kill, "a", trace.AllReplicas, 40))
	s.send(62, fault(trace.Kill, "b", trace.AllReplicas, 40))
	s.send(85, fault(trace.Kill, parent, trace.Leader, 5))
	s.RunUntil(80)
	if id, err := s.repeatToParent(last); connect.CodeOf(err) != connect.CodeUnavailable {
		t.Errorf("with its clusters away, the key gave %d, %v", id, err)
	}
	s.RunUntil(130)
	if id, err := s.repeatToParent(last); jobspec.ExpiredIn(err).GetId() != s.Number(last.ID) {
		t.Errorf("the key gave %d, %v", id, err)
	}
}

func TestARestoredParentTakesAFreshKeyWhileAClusterIsAway(t *testing.T) {
	s := replicated(t)
	s.restore(parent, 5, 60, 70)
	s.send(62, fault(trace.Kill, "b", trace.AllReplicas, hour))
	s.RunUntil(80)
	spec := job("new", "ann", 5, on("a", 1), on("b", 1)).Submission(s.Zero(), s.Number)
	spec.FreshKey = true
	if _, err := sim.Ask[*tuttiv1.SubmitResponse](s.Sim, core.ParentGroup, &tuttiv1.SubmitRequest{Spec: spec}); err != nil {
		t.Error(err)
	}
}

// A client takes a stale answer as proof that no earlier try has made a job, and goes on with a key that it has drawn as with a fresh one.
func TestARestoredParentCallsNoTryStaleWhoseJobItMayHaveLost(t *testing.T) {
	s := replicated(t)
	s.restore(parent, 5, 60, 70)
	s.send(62, fault(trace.Kill, "a", trace.AllReplicas, 140))
	s.send(62, fault(trace.Kill, "b", trace.AllReplicas, 140))
	try := func(request *tuttiv1.SubmitRequest, refusals uint32) (uint64, error) {
		request.Spec = job("w", "ann", 5, on("a", 1), on("b", 1)).Submission(s.Zero(), s.Number)
		request.Spec.Refusals = refusals
		answer, err := sim.Ask[*tuttiv1.SubmitResponse](s.Sim, core.ParentGroup, request)
		return answer.GetJob().GetId(), err
	}
	s.RunUntil(10)
	if _, err := try(&tuttiv1.SubmitRequest{Recall: true, BoundFor: "a"}, 0); err != nil { // That counts as a refusal.
		t.Fatal(err)
	}
	made, err := try(&tuttiv1.SubmitRequest{}, 1)
	if err != nil {
		t.Fatal(err)
	}
	s.RunUntil(80)
	if id, err := try(&tuttiv1.SubmitRequest{}, 1); connect.CodeOf(err) != connect.CodeUnavailable {
		t.Errorf("with its clusters away, the repeat gave %d, %v", id, err)
	}
	if id, err := try(&tuttiv1.SubmitRequest{Recall: true}, 0); connect.CodeOf(err) != connect.CodeUnavailable {
		t.Errorf("with its clusters away, a look for the key gave %d, %v", id, err)
	}
	s.RunUntil(230)
	if id, err := try(&tuttiv1.SubmitRequest{}, 1); jobspec.ExpiredIn(err).GetId() != made {
		t.Errorf("the repeat gave %d, %v", id, err)
	}
}
