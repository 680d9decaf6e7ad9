package jobenv

import (
	"strings"
	"testing"
)

func TestAUsersOwnVariablesAreKeptHoweverTheyBegin(t *testing.T) {
	const own = "SLURM_ARRAY_OFFSET=3 SLURM_STEPS=4 SLURM_STEP_GRES=none TUTTI_NODE_FILE=f"
	wantEntries(t, OfScript(order(strings.Fields(own+" SLURM_ARRAY_TASK_ID=1 SLURM_STEP_ID=2")...), ann), own, "SLURM_ARRAY_TASK_ID SLURM_STEP_ID")
}

func TestAJobThatAppendsTellsItsSteps(t *testing.T) {
	o := order()
	wantEntries(t, OfScript(o, ann), "", "SLURM_OPEN_MODE")
	o.Task.Script.Append = true
	wantEntries(t, OfScript(o, ann), "SLURM_OPEN_MODE=a", "")
}
