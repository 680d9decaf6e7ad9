package e2e

import (
	"fmt"
	"testing"
	"time"

	"tutti/api/tuttiv1"
)

func TestARestoredScriptThatOutlivesItsNodesIsNotStartedAgainUnasked(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	spec := s.spec(1, time.Hour, `echo began >> log; until [ -e end ]; do sleep 0.1; done`)
	spec.Pieces[0].OnNodeLoss = tuttiv1.NodeLoss_NODE_LOSS_REPLACE
	id := s.submit(spec).Id
	s.nodesNow(id)
	s.read("log")
	sh.run(0, "backup", "site.zip")
	s.touch("end")
	s.finish(id, tuttiv1.State_STATE_COMPLETED)

	sh.run(0, "down")
	sh.run(0, "restore", "site.zip")
	sh.run(0, "up")
	s.eventually("its requeue, or a second start", func() bool {
		job, err := s.client.Get(s.ctx, id)
		return err == nil && job.Summary.State == tuttiv1.State_STATE_PENDING || s.read("log") != "began"
	})
	if log := s.read("log"); log != "began" {
		t.Fatalf("it had completed, and wrote %q", log)
	}
	sh.run(0, "release", fmt.Sprint(id))
	s.finish(id, tuttiv1.State_STATE_COMPLETED)
}
