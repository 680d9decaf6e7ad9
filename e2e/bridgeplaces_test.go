//go:build slurm

package e2e

import (
	"strings"
	"testing"

	"tutti/api/tuttiv1"
)

func TestBridgeTellsAPieceOfItsPartnersReplacement(t *testing.T) {
	s := newBridgedSite(t, true)
	spec := s.workflow(`./tutti pieces 1 --after 0 --whole --print nodes > heard`, `[ $TUTTI_RESTARTS ] || exec sleep 600; until [ -s heard ]; do sleep 0.1; done`)
	spec.Pieces[0].OnNodeLoss = tuttiv1.NodeLoss_NODE_LOSS_REPLACE
	if _, err := s.client.Submit(s.ctx, spec); err == nil || !strings.Contains(err.Error(), "keeps its own Slurm") {
		t.Errorf("with on_node_loss on Slurm, the answer is %v", err)
	}
	spec.Pieces[0].OnNodeLoss, spec.Pieces[1].OnNodeLoss, spec.Pieces[1].Nodes = 0, tuttiv1.NodeLoss_NODE_LOSS_REPLACE, 1
	id := s.submit(spec).Id
	lost := s.await(id, "the start", inState(tuttiv1.State_STATE_RUNNING)).Runs[1].Nodes
	must(s.FailNodes(lost))(t)
	if job := s.finish(id, tuttiv1.State_STATE_COMPLETED); job.Attempt != 1 || s.read("heard") != job.Runs[1].Nodes || s.read("heard") == lost {
		t.Errorf("it heard of %s: %v", s.read("heard"), job)
	}
}
