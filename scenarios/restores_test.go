package scenarios

import (
	"slices"
	"strings"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
	"tutti/internal/scheduling/jobspec"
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

// dependOn submits a job to c.
func (s *stage) dependOn(id string) *tuttiv1.GetRequest {
	spec := &tuttiv1.JobSpec{
		User: "ann", Limit: 10, Runtime: new(1.0), Pieces: []*tuttiv1.Piece{{Cluster: "c", Nodes: 1}},
		After: []*tuttiv1.Dependency{{Kind: tuttiv1.Dependency_KIND_AFTER_OK, Job: s.Number(id)}},
	}
	return &tuttiv1.GetRequest{Id: ask[*tuttiv1.SubmitResponse](s, "c", &tuttiv1.SubmitRequest{Spec: spec}).Job.Id}
}

func TestAParentThatIsRestoredAloneAccountsForAllThatItsClustersHave(t *testing.T) {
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
	follower, orphan := s.dependOn("unheard"), s.dependOn("forgotten")
	s.At(110, func() { s.Inject(fault(sim.Unlink, "b", trace.AllReplicas, 30)) })
	s.At(130, func() { s.Inject(fault(trace.Kill, parent, trace.Leader, 5)) })

	s.RunUntil(150)
	for _, id := range []string{"begun", "waiting", "either", "finished"} {
		s.wantFate(id, tuttiv1.State_STATE_WAITING, "held after a restore")
		ask[*tuttiv1.CancelResponse](s, parent, &tuttiv1.CancelRequest{Id: s.Number(id)})
	}
	s.wantFate("later", tuttiv1.State_STATE_FAILED, "it was stopped")
	s.wantFate("promised", tuttiv1.State_STATE_FAILED, "yet to start")
	s.wantFate("unheard", tuttiv1.State_STATE_COMPLETED, "")
	s.RunUntil(230)
	// The pieces on a and c are stopped at 120 s, and those on b at 140 s.
	for id, used := range map[string]float64{"begun": 260, "waiting": 220, "either": 200, "later": 370, "unheard": 160} {
		if got := s.get(id).Summary.NodeSeconds; got < used-3 || got > used+3 {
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
	orphan := s.dependOn("lost")
	s.send(130, job("new", "bob", 5, on("a", 1)))
	s.RunUntil(230)
	for _, id := range []string{"elsewhere", "promised", "new"} {
		s.wantFate(id, tuttiv1.State_STATE_COMPLETED, "")
	}
	s.wantHeld("own", heldWithAll)
	s.wantFate("unheard", tuttiv1.State_STATE_WAITING, "may have completed")
	if job := ask[*tuttiv1.GetResponse](s, "c", orphan).Job; !strings.Contains(job.Summary.Reason, "tutti after") || s.Number("new") <= s.Number("lost") {
		t.Errorf("job %d follows %d, whose dependent is %v", s.Number("new"), s.Number("lost"), job)
	}
}

func TestARestoredWorkflowWhoseWorkExitedWithZeroIsSetApart(t *testing.T) {
	s := replicated(t)
	line := job("w", "ann", 30, on("a", 1), on("b", 8))
	line.Pieces[1].Service = true
	s.send(0, line)
	s.restore(parent, 5, 20, 45)
	s.send(25, nodeDown("b1", 5))
	s.RunUntil(90)
	if job := s.get("w").Summary; job.Cause != tuttiv1.Cause_CAUSE_HELD_AFTER_TRIES {
		t.Errorf("it would be released with all the others: %v", job)
	}
}

func TestAWorkflowExpiresOnceARestoredClusterHasForgottenItsSilentPiece(t *testing.T) {
	s := keeping(t)
	s.restore("a", 5, 15*minute, 15*minute+5)
	s.send(10, job("w", "ann", 500, on("a", 1), on("b", 1)))
	s.RunUntil(15)
	s.silence(trace.Isolate, "a[1-3]", 15*minute)
	s.RunUntil(20)
	ask[*tuttiv1.CancelResponse](s, parent, &tuttiv1.CancelRequest{Id: s.Number("w")})
	s.wantExpired(14*minute, false, "w")
	s.wantExpired(30*minute, true, "w")
}

func TestARestoredParentChargesTheGraceOfAWorkflowThatItsClustersHaveForgotten(t *testing.T) {
	s := replicated(t)
	line := preemptible("w", 20, on("a", 1), on("b", 1))
	s.send(0, line)
	s.send(20, &trace.Line{Cancel: "w"})
	s.restore(parent, 22, 60, 65)
	s.RunUntil(59)
	charged := s.get("w").Summary.NodeSeconds
	s.RunUntil(90)
	if now := s.get("w").Summary.NodeSeconds; now != charged || charged < 50 {
		t.Errorf("it was charged %.1f node-seconds, and is now charged %.1f", charged, now)
	}
}

func TestARestoredParentSeesARequeueInTheServiceThatItStopped(t *testing.T) {
	s := replicated(t)
	s.restore(parent, 20, 110, 112)
	s.RunUntil(1)
	id := s.submitTo(core.ParentGroup, &tuttiv1.JobSpec{Limit: 600, Runtime: new(100.0), Grace: new(30.0), Pieces: []*tuttiv1.Piece{
		{Cluster: "a", Nodes: 1, Service: true}, {Cluster: "b", Nodes: 1}, {Cluster: "b", Nodes: 1},
	}})
	s.RunUntil(95)
	// Its grace keeps the service up once the work has ended.
	ask[*tuttiv1.CancelResponse](s, parent, &tuttiv1.CancelRequest{Id: id, Piece: new(int32(1))})
	s.RunUntil(107)
	ask[*tuttiv1.UpdateResponse](s, parent, &tuttiv1.UpdateRequest{Id: id, Requeue: true})
	s.wantAllAt(180, tuttiv1.State_STATE_WAITING, id)
}

func TestARestoredParentChargesUpToTheBackupAWorkflowThatHasEndedSince(t *testing.T) {
	s := replicated(t)
	s.send(0, job("w", "ann", 60, on("a", 1), on("b", 2)))
	s.restore(parent, 50, 80, 85)
	s.send(100, fault(trace.Kill, parent, trace.Leader, 5))
	s.RunUntil(120)
	ask[*tuttiv1.UpdateResponse](s, parent, &tuttiv1.UpdateRequest{Id: s.Number("w"), Settle: tuttiv1.State_STATE_COMPLETED})
	if got := s.wantFate("w", tuttiv1.State_STATE_COMPLETED, "").Summary.NodeSeconds; got < 140 || got > 151 {
		t.Errorf("three nodes for 50 s are charged as %.1f node-seconds", got)
	}
}

func TestAJobThatOnlyTheLostDisksHadIsSaidToBeLost(t *testing.T) {
	for group, pieces := range [][]trace.Piece{{on("a", 1), on("b", 1)}, {on("a", 1)}} {
		t.Run(groups[group], func(t *testing.T) {
			t.Parallel()
			s := stageAnd(t, "")
			s.send(0, job("kept", "ann", 1, pieces...))
			s.restore(groups[group], 5, 20, 25)
			s.send(10, job("lost", "ann", 1, pieces...))
			s.RunUntil(35)
			id := s.Number("lost")
			_, unshown := sim.Ask[*tuttiv1.GetResponse](s.Sim, group, &tuttiv1.GetRequest{Id: id})
			_, uncancelled := sim.Ask[*tuttiv1.CancelResponse](s.Sim, group, &tuttiv1.CancelRequest{Id: id})
			for _, err := range []error{unshown, uncancelled} {
				if jobspec.ExpiredIn(err).GetState() != tuttiv1.State_STATE_UNKNOWN || !strings.Contains(err.Error(), "is lost") {
					t.Errorf("the answer is %v", err)
				}
			}
			unborn := core.JobID(group, 1<<42)
			listed := ask[*tuttiv1.ListResponse](s, groups[group], &tuttiv1.ListRequest{Ids: []uint64{s.Number("kept"), id, unborn}})
			if len(listed.Jobs) != 1 || len(listed.Expired) != 1 || listed.Expired[0].Id != id {
				t.Errorf("the listing is %v", listed)
			}
		})
	}
}

func TestAJobOfWhichOnlyAPartIsFoundAfterARestoreIsStoppedAndNotRunAgain(t *testing.T) {
	s := machines(t)
	s.restore("a", 5, 15, 20)
	s.RunUntil(1)
	id := s.submitTo(clusterA, &tuttiv1.JobSpec{Limit: hour, Begin: s.Zero().Seconds() + 10, NoRequeue: true, Pieces: []*tuttiv1.Piece{{Cluster: "a", Nodes: 2}}})
	s.wantAllAt(14, running, id)
	s.silence(trace.Isolate, "a2", 300)
	s.RunUntil(40)
	if job := ask[*tuttiv1.GetResponse](s, "a", &tuttiv1.GetRequest{Id: id}).Job; job.Summary.Cause != heldApart {
		t.Errorf("a plain release would run it again: %v", job)
	}
	all := s.submitTo(clusterA, &tuttiv1.JobSpec{Limit: 10, Runtime: new(1.0), Pieces: []*tuttiv1.Piece{{Cluster: "a", Nodes: 4}}})
	s.wantAllAt(340, tuttiv1.State_STATE_COMPLETED, all)
	s.wantAllAt(340, tuttiv1.State_STATE_PENDING, id)
}
