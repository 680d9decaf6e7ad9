package slurm

import (
	"testing"

	"tutti/api/tuttiv1"
)

func TestSmallThingsAreAsInSlurm(t *testing.T) {
	broken := ended(2001, tuttiv1.State_STATE_FAILED, noon)
	broken.ExitCode = 3
	r := newRig(t, queued(1001, "basalt:1", 0), broken)
	r.prints("squeue -h -o %i -n JOB.SH", "1001")
	r.cancels("-n JOB.SH")
	r.prints("sacct -nP -j 2001 -o ExitCode,DerivedExitCode", "3:0|")
	t.Setenv("SLURM_EXIT_ERROR", "42")
	r.fails("sbatch -p basalt -t soon", 42, "--time")
}
