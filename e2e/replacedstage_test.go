package e2e

import (
	"os"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
)

func TestAReplacementDoesNotStageInBesideTheScriptThatItReplaces(t *testing.T) {
	s := newSiteFrom(t, machines("5s"))
	cd := "cd " + s.work + "; "
	script := cd + "echo $SLURMD_NODENAME > node; until [ -e done ]; do sleep 0.1; done; echo result > data"
	spec := withStageIn(s.spec(1, time.Hour, script), cd+"echo input > data")
	spec.Pieces[0].OnNodeLoss = tuttiv1.NodeLoss_NODE_LOSS_REPLACE
	spec.Pieces[0].Script.Dir, spec.Pieces[0].Script.Output = "/proc", os.DevNull // No receipt can be left there.
	id := s.running(spec).Summary.Id
	revive := must(s.Kill(s.agentOf(s.read("node"))))(t)
	s.touch("done")
	s.await(id, "its loss", func(job *tuttiv1.Job) bool { return strings.Contains(job.Summary.Reason, "replacement") })
	time.Sleep(3 * time.Second) // A stage-in would begin at once.
	check(t, revive())
	if s.finish(id, tuttiv1.State_STATE_COMPLETED); s.read("data") != "result" {
		t.Errorf("it completed with its %s", s.read("data"))
	}
}
