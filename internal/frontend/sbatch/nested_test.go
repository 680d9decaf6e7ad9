package sbatch

import (
	"slices"
	"testing"

	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scripts/jobenv"
)

func TestAPieceMayBeADependency(t *testing.T) {
	if after := mustRead(t, request("-t 1 -M basalt -d afterok:7000+1:8000")).Spec.After; jobspec.FormatAfter(after...) != "afterok:7000,afterok:8000" {
		t.Errorf("it waits for %v", after)
	}
}

func TestAJobsAppendModeIsNotInherited(t *testing.T) {
	const appends = "SLURM_OPEN_MODE=a"
	if slices.Contains(jobenv.Inheritable([]string{"SLURM_JOB_ID=7", appends}), appends) || !slices.Contains(jobenv.Inheritable([]string{appends}), appends) {
		t.Error("it is passed on from a job, or not from a user")
	}
}

func TestAnEnclosingStepsOptionsAreNotInherited(t *testing.T) {
	const labels = "SLURM_LABELIO=1"
	if slices.Contains(jobenv.Inheritable([]string{"SLURM_STEP_ID=0", labels}), labels) || !slices.Contains(jobenv.Inheritable([]string{"SLURM_JOB_ID=7", labels}), labels) {
		t.Error("it is passed on from a step, or not from a script")
	}
}
