//go:build slurm

package e2e

import (
	"testing"

	"tutti/api/tuttiv1"
)

// counted is a script's first line, for wantOneRun.
const counted = "echo ran >> runs-$TUTTI_PIECE\n"

// Each of these does something to its own Slurm job that is no failure of the site's.
func TestBridgeRunsOnceWhateverAScriptDoesToItsJob(t *testing.T) {
	for name, script := range map[string]string{
		"a new name": "scontrol update JobId=$SLURM_JOB_ID JobName=' stage 2, of 3 ' && sleep 10",
	} {
		t.Run(name, func(t *testing.T) {
			s := newBridgedSite(t, true)
			s.finish(s.submit(s.workflow(counted+script, counted)).Id, tuttiv1.State_STATE_COMPLETED)
			s.wantOneRun()
		})
	}
}
