package scenarios

import (
	"slices"
	"strings"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

// restore backs a group up at one time, takes all its disks at another, and restores it alone at the last.
func (s *stage) restore(group string, taken, lost, back float64) {
	s.At(taken, func() {
		s.BackUp(slices.Index(groups, group), func(b *sim.Backup) { s.At(lost, func() { s.Restore(b, back-lost) }) })
	})
}

func (s *stage) wantFate(id string, state tuttiv1.State, reason string) *tuttiv1.Job {
	s.t.Helper()
	job := s.get(id)
	if job.Summary.State != state || !strings.Contains(job.Summary.Reason, reason) {
		s.t.Errorf("at %.1f, want %s to be %v with %q, got %v", s.Now(), id, state, reason, job)
	}
	return job
}

func notBefore(begin float64, line *trace.Line) *trace.Line {
	line.Begin = &begin
	return line
}

func (s *stage) dependOn(cluster, id string) *tuttiv1.GetRequest {
	spec := &tuttiv1.JobSpec{
		User: "ann", Limit: 10, Runtime: new(1.0), Pieces: []*tuttiv1.Piece{{Cluster: cluster, Nodes: 1}},
		After: []*tuttiv1.Dependency{{Kind: tuttiv1.Dependency_KIND_AFTER_OK, Job: s.Number(id)}},
	}
	return &tuttiv1.GetRequest{Id: ask[*tuttiv1.SubmitResponse](s, cluster, &tuttiv1.SubmitRequest{Spec: spec}).Job.Id}
}

func TestAParentThatIsRestoredAloneTakesOverWhatItsClustersHave(t *testing.T) {
	s := replicated(t)
	either := job("either", "ann", 200, on("a", 8))
	either.Pieces[0].Or = []trace.Piece{on("c", 2)}
	s.send(0, job("begun", "ann", 200, on("a", 1), on("b", 1)))
	s.send(0, notBefore(20, job("waiting", "ann", 200, on("a", 1), on("b", 1))))
	s.send(0, notBefore(20, job("finished", "ann", 5, on("a", 1), on("b", 1))))
	s.send(1, notBefore(20, either))
	s.restore(parent, 5, 60, 120)
	s.send(10, job("later", "bob", 200, on("a", 1), on("b", 2)))
	s.send(10, job("unheard", "bob", 80, on("a", 1), on("b", 1)))
	s.send(10, job("forgotten", "bob", 500, on("a", 8), on("b", 8)))
	s.send(10, notBefore(100, job("promised", "bob", 5, on("a", 1), on("b", 1))))
	s.RunUntil(11)
	ask[*tuttiv1.UpdateResponse](s, parent, &tuttiv1.UpdateRequest{Id: s.Number("forgotten"), Held: new(true)})
	follower, orphan := s.dependOn("c", "unheard"), s.dependOn("c", "forgotten")
	s.At(110, func() { s.Inject(fault(sim.Unlink, "b", trace.AllReplicas, 30)) })
	s.At(130, func() { s.Inject(fault(trace.Kill, parent, trace.Leader, 5)) })

	s.RunUntil(150)
	for _, id := range []string{"begun", "waiting", "either", "later"} {
		s.wantFate(id, tuttiv1.State_STATE_RUNNING, "")
	}
	s.wantFate("finished", tuttiv1.State_STATE_WAITING, "held after a restore")
	s.wantFate("promised", tuttiv1.State_STATE_FAILED, "submit it again")
	s.RunUntil(230)
	for id, used := range map[string]float64{"begun": 400, "waiting": 400, "either": 400, "later": 600, "unheard": 160} {
		if got := s.wantFate(id, tuttiv1.State_STATE_COMPLETED, "").Summary.NodeSeconds; got < used-1 || got > used+1 {
			t.Errorf("%s is charged %.1f node-seconds, want %g", id, got, used)
		}
	}
	if job := ask[*tuttiv1.GetResponse](s, "c", follower).Job; job.Summary.State != tuttiv1.State_STATE_COMPLETED {
		t.Errorf("the dependent of one that completed: %v", job)
	}
	if job := ask[*tuttiv1.GetResponse](s, "c", orphan).Job; !strings.Contains(job.Summary.Reason, "tutti after") {
		t.Errorf("the dependent of one that is lost: %v", job)
	}
}

func TestAClusterThatIsRestoredAloneCostsTheOthersNothing(t *testing.T) {
	s := replicated(t)
	s.send(0, job("own", "ann", 200, on("a", 1)))
	s.restore("a", 5, 60, 120)
	s.send(10, job("elsewhere", "bob", 200, on("b", 1), on("c", 1)))
	s.send(10, job("unheard", "bob", 80, on("a", 1), on("b", 1)))
	s.send(10, notBefore(150, job("promised", "bob", 5, on("a", 1), on("b", 1))))
	s.send(10, notBefore(150, job("lost", "bob", 5, on("a", 1))))
	s.RunUntil(11)
	orphan := s.dependOn("c", "lost")
	s.send(130, job("new", "bob", 5, on("a", 1)))
	s.RunUntil(230)
	for _, id := range []string{"own", "elsewhere", "promised", "new"} {
		s.wantFate(id, tuttiv1.State_STATE_COMPLETED, "")
	}
	s.wantFate("unheard", tuttiv1.State_STATE_WAITING, "may have completed")
	if job := ask[*tuttiv1.GetResponse](s, "c", orphan).Job; !strings.Contains(job.Summary.Reason, "tutti after") || s.Number("new") <= s.Number("lost") {
		t.Errorf("job %d follows %d, whose dependent is %v", s.Number("new"), s.Number("lost"), job)
	}
}

func TestWhatARestoredParentTakesOverKeepsItsThrottleAndLimitAndCanEnd(t *testing.T) {
	s := replicated(t)
	array := ask[*tuttiv1.SubmitResponse](s, parent, &tuttiv1.SubmitRequest{Spec: &tuttiv1.JobSpec{
		User: "ann", Limit: 101, Runtime: new(100.0), Held: true, Array: &tuttiv1.Array{Indices: "1-3", Throttle: 1},
		Pieces: []*tuttiv1.Piece{{Cluster: "a", Nodes: 1}, {Cluster: "b", Nodes: 1}},
	}}).Job.Id
	longer := job("longer", "ann", 150, on("a", 1), on("b", 1))
	longer.Limit = 50
	s.send(1, longer)
	s.restore(parent, 5, 40, 50)
	s.send(10, job("cancelled", "bob", 200, on("a", 1), on("b", 1)))
	s.send(10, job("broken", "bob", 200, on("a", 1), on("c", 8)))
	s.send(70, nodeDown("c1", 5))
	s.RunUntil(15)
	release := &tuttiv1.UpdateRequest{Id: array, Held: new(false)}
	ask[*tuttiv1.UpdateResponse](s, parent, release)
	ask[*tuttiv1.UpdateResponse](s, parent, &tuttiv1.UpdateRequest{Id: s.Number("longer"), Limit: new(200.0)})
	s.RunUntil(60)
	ask[*tuttiv1.UpdateResponse](s, parent, release)
	ask[*tuttiv1.CancelResponse](s, parent, &tuttiv1.CancelRequest{Id: s.Number("cancelled")})
	s.RunUntil(90)
	s.wantFate("cancelled", tuttiv1.State_STATE_CANCELLED, "")
	s.wantFate("broken", tuttiv1.State_STATE_WAITING, "held after a restore")
	if status := s.status("a"); status.Classes[0].Busy != 2 {
		t.Errorf("want only one task and the longer job, got %v", status)
	}
	s.RunUntil(320)
	s.wantFate("longer", tuttiv1.State_STATE_COMPLETED, "")
	if job := ask[*tuttiv1.GetResponse](s, parent, &tuttiv1.GetRequest{Id: array}).Job; job.Summary.State != tuttiv1.State_STATE_COMPLETED {
		t.Errorf("its three tasks have had time to run once each: %v", job)
	}
}
