//go:build slurm

package e2e

import (
	"testing"

	"tutti/api/tuttiv1"
)

func TestBridgeSignalsTasksAtACancelThatFollowsASignalForTheGuardsAlone(t *testing.T) {
	s := newBridgedSite(t, true)
	id := s.submit(s.workflow("echo $SLURM_JOB_ID > job; trap : TERM\n"+savingTasks("0")+" &\nuntil wait; do :; done", "sleep 600")).Id
	s.read("up-0")
	s.read("up-1")
	s.await(id, "the start", inState(tuttiv1.State_STATE_RUNNING))
	s.slurm(ash, "scancel", "--signal=TERM", s.read("job")+".0")
	must(s.client.Cancel(s.ctx, id))(t)
	s.finish(id, tuttiv1.State_STATE_CANCELLED)
	s.wantSaves(2)
}
