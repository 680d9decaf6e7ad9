//go:build slurm

package e2e

import (
	"fmt"
	"strings"
	"testing"

	"tutti/api/tuttiv1"
)

func TestBridgePieceFillsItsNodesWithTasksAndSavesWhatItHad(t *testing.T) {
	s := newBridgedSite(t, true)
	script := "srun -c1 echo task >tasks"
	id := s.finish(s.submit(s.workflow(script, "true")).Id, tuttiv1.State_STATE_COMPLETED).Summary.Id
	if got := s.read("tasks"); got != "task\ntask" {
		t.Errorf("the step printed %q", got)
	}
	if got, _ := s.slurmShell()(fmt.Sprint("sacct -anP -o AllocTRES -j ", id)); got != strings.Repeat("cpu=2,node=2\n", 2) {
		t.Errorf("sacct printed %q", got)
	}
}
