package scenarios

import (
	"fmt"
	"strings"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/trace"
	"tutti/internal/scheduling/jobspec"
)

func (s *stage) afterAny(id uint64) *tuttiv1.GetRequest {
	spec := &tuttiv1.JobSpec{User: "ann", Limit: 5, Pieces: []*tuttiv1.Piece{{Cluster: "c", Nodes: 1}}}
	spec.After = []*tuttiv1.Dependency{{Kind: tuttiv1.Dependency_KIND_AFTER_ANY, Job: id}}
	return &tuttiv1.GetRequest{Id: ask[*tuttiv1.SubmitResponse](s, "c", &tuttiv1.SubmitRequest{Spec: spec}).Job.Id}
}

func (s *stage) wantStartOnC(job *tuttiv1.GetRequest, from, to float64) {
	s.t.Helper()
	s.RunUntil(to + 5)
	if start := ask[*tuttiv1.GetResponse](s, "c", job).Job.Summary.Start - s.Zero().Seconds(); start < from || start > to {
		s.t.Errorf("the dependent started at %.1f s, want %v to %v", start, from, to)
	}
}

// stagingAcrossARestore has w stage in from 5 s until well after the parent is restored at 35 s. It cannot be stopped until a1 is back at 55 s.
func stagingAcrossARestore(t *testing.T, backup float64) (s *stage, next *tuttiv1.GetRequest) {
	s = machines(t)
	s.send(5, job("w", "ann", 10, staging(on("a", 1), 200), on("b", 1)))
	s.restore(parent, backup, 30, 35)
	s.RunUntil(20)
	next = s.afterAny(s.Number("w"))
	s.RunUntil(31)
	s.silence(trace.Isolate, "a1", 24)
	return s, next
}

func TestADependentOfAWorkflowThatTheRestoredParentLacksWaitsForItsOwner(t *testing.T) {
	s, next := stagingAcrossARestore(t, 1)
	s.RunUntil(200)
	if job := ask[*tuttiv1.GetResponse](s, "c", next).Job.Summary; job.State != pending || !strings.HasPrefix(job.Reason, jobspec.NeedsLost) {
		t.Errorf("the dependent is %v", job)
	}
}

func TestADependentWaitsForTheEpilogOfAWorkflowThatTheRestoredParentLacks(t *testing.T) {
	s := machines(t)
	for _, nodes := range []string{"a[1-4]", "b[1-4]"} {
		line := slowEpilogs()
		line.Prolog = nodes
		s.send(0, line)
	}
	s.restore(parent, 1, 30, 35)
	s.RunUntil(5)
	spec := &tuttiv1.JobSpec{User: "ann", Limit: 10, Pieces: append(scriptOn("a"), scriptOn("b")...)}
	first := ask[*tuttiv1.SubmitResponse](s, parent, &tuttiv1.SubmitRequest{Spec: spec}).Job.Id
	next := s.afterAny(first)
	s.RunUntil(29)
	ended := ask[*tuttiv1.GetResponse](s, parent, &tuttiv1.GetRequest{Id: first}).Job.Ended - s.Zero().Seconds()
	s.wantStartOnC(next, ended+39, ended+45)
}

func TestTheDependentOfAWorkflowThatIsCancelledDuringARestoredParentsSearchWaitsForWhatIsFound(t *testing.T) {
	for _, away := range []string{"a", "b"} {
		t.Run(fmt.Sprint(away, " is unheard"), func(t *testing.T) {
			s, next := stagingAcrossARestore(t, 10)
			s.Inject(fault(trace.Isolate, away, trace.AllReplicas, 14))
			s.RunUntil(40)
			ask[*tuttiv1.CancelResponse](s, parent, &tuttiv1.CancelRequest{Id: s.Number("w")})
			s.wantStartOnC(next, 55, 65)
		})
	}
}

func TestTheDependentOfAWorkflowThatIsCancelledDuringARestoredParentsSearchStartsOnceNothingIsFound(t *testing.T) {
	s := machines(t)
	s.send(5, notBefore(hour, job("w", "ann", 10, on("a", 1), on("b", 1))))
	s.restore(parent, 10, 30, 35)
	s.RunUntil(20)
	next := s.afterAny(s.Number("w"))
	s.RunUntil(31)
	s.Inject(fault(trace.Isolate, "a", trace.AllReplicas, 24))
	s.RunUntil(40)
	ask[*tuttiv1.CancelResponse](s, parent, &tuttiv1.CancelRequest{Id: s.Number("w")})
	s.Inject(fault(trace.Kill, parent, trace.Leader, 3))
	s.wantStartOnC(next, 55, 65)
}

func TestTheDependentOfAWorkflowThatIsCancelledDuringARestoredParentsSearchWaitsForALaterAttempt(t *testing.T) {
	for _, away := range []string{"a", "b"} {
		t.Run(fmt.Sprint(away, " is unheard"), func(t *testing.T) {
			s := machines(t)
			s.send(2, job("w", "ann", hour, on("a", 4), on("b", 1)))
			s.restore(parent, 12, 30, 35)
			s.wantAt(11, "w", tuttiv1.State_STATE_RUNNING)
			next := s.afterAny(s.Number("w"))
			s.RunUntil(14)
			ask[*tuttiv1.UpdateResponse](s, parent, &tuttiv1.UpdateRequest{Id: s.Number("w"), Requeue: true})
			s.wantAt(29, "w", tuttiv1.State_STATE_RUNNING)
			s.RunUntil(31)
			s.silence(trace.Isolate, "a1", 24)
			s.Inject(fault(trace.Isolate, away, trace.AllReplicas, 14))
			s.RunUntil(40)
			ask[*tuttiv1.CancelResponse](s, parent, &tuttiv1.CancelRequest{Id: s.Number("w")})
			s.wantStartOnC(next, 55, 65)
		})
	}
}

func TestTheDependentOfAWorkflowThatIsCancelledDuringARestoredParentsSearchWaitsForWhatAnEarlierLeaderFound(t *testing.T) {
	s, next := stagingAcrossARestore(t, 10)
	s.Inject(fault(trace.Isolate, "b", trace.AllReplicas, 14))
	s.RunUntil(38)
	s.Inject(fault(trace.Isolate, "a", trace.AllReplicas, 12))
	s.Inject(fault(trace.Kill, parent, trace.Leader, 1))
	s.RunUntil(42)
	ask[*tuttiv1.CancelResponse](s, parent, &tuttiv1.CancelRequest{Id: s.Number("w")})
	s.wantStartOnC(next, 55, 65)
}

// Only a still has the workflow, so nothing says that all of it completed.
func TestADependentDoesNotStartDuringTheEpilogOfAPieceThatTheRestoredParentLacks(t *testing.T) {
	s, line := machines(t), slowEpilogs()
	line.Prolog = "a[1-4]"
	s.send(0, line)
	s.restore(parent, 1, 30, 35)
	s.RunUntil(5)
	next := s.afterAny(s.submitTo(0, &tuttiv1.JobSpec{Limit: 10, Pieces: append(scriptOn("a"), scriptOn("b")...)}))
	s.wantAllAt(100, pending, next.Id)
}
