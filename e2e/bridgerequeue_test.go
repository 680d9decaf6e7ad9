//go:build slurm

package e2e

import (
	"strings"
	"testing"

	"tutti/api/tuttiv1"
)

func TestBridgeLetsAPieceRequeueItsJobWithAGrace(t *testing.T) {
	s := newBridgedSite(t, true)
	const first = "[ -e asked ] && exec cat saved\n"
	spec := s.workflow(first+"trap 'sleep 12; echo > saved' TERM; sleep 25; echo > asked; $TUTTI requeue; sleep 600 & wait", first+"sleep 600")
	spec.Grace = new(20.0)
	id := s.submit(spec).Id
	s.await(id, "its start", inState(tuttiv1.State_STATE_RUNNING))
	_, err := s.client.Update(s.ctx, &tuttiv1.UpdateRequest{Id: id, Limit: new(spec.Limit + 60)})
	if err == nil || !strings.Contains(err.Error(), "Slurm may have planned") {
		t.Errorf("a request for more time got %v", err)
	}
	if job := s.finish(id, tuttiv1.State_STATE_COMPLETED); job.Attempt != 2 {
		t.Errorf("it ended as %v", job)
	}
	s.nothingLeft()
}
