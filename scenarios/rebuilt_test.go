package scenarios

import (
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/lab/trace"
)

func TestARebuiltWorkflowHasTheLimitsThatItRanWith(t *testing.T) {
	s := replicated(t)
	s.restore(parent, 5, 20, 25)
	s.RunUntil(10)
	id := s.submitTo(core.ParentGroup, &tuttiv1.JobSpec{Limit: 8, Held: true, KeepWaiting: true, Pieces: []*tuttiv1.Piece{
		{Cluster: "a", Nodes: 1, Limit: 5}, {Cluster: "b", Nodes: 1, Limit: 8},
	}})
	ask[*tuttiv1.UpdateResponse](s, parent, &tuttiv1.UpdateRequest{Id: id, Limit: new(180.0), Held: new(false)})
	s.wantAllAt(40, tuttiv1.State_STATE_RUNNING, id)
	spec := ask[*tuttiv1.GetResponse](s, parent, &tuttiv1.GetRequest{Id: id}).Job.Spec
	if !spec.KeepWaiting {
		t.Error("it has lost its keep_waiting")
	}
	for _, piece := range spec.Pieces {
		if piece.Limit != 0 && piece.Limit != 180 {
			t.Errorf("a piece is rebuilt as %v", piece)
		}
	}
}

func TestADependentWaitsForTheGraceOfAWorkflowThatARestoredParentLacks(t *testing.T) {
	s := replicated(t)
	s.restore(parent, 5, 110, 112)
	s.RunUntil(10)
	id := s.submitTo(core.ParentGroup, &tuttiv1.JobSpec{Limit: 600, Grace: new(60.0), Pieces: []*tuttiv1.Piece{{Cluster: "a", Nodes: 1}, {Cluster: "b", Nodes: 1}}})
	next := s.submitAfter(clusterB, id)
	s.RunUntil(20)
	ask[*tuttiv1.CancelResponse](s, parent, &tuttiv1.CancelRequest{Id: id, Piece: new(int32(1))})
	s.RunUntil(100)
	ask[*tuttiv1.CancelResponse](s, parent, &tuttiv1.CancelRequest{Id: id})
	s.wantAllAt(155, tuttiv1.State_STATE_PENDING, next)
	s.wantAllAt(180, tuttiv1.State_STATE_COMPLETED, next)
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
