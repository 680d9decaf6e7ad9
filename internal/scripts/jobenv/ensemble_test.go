package jobenv

import (
	"errors"
	"os/user"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/knownbug"
	"tutti/internal/contract/wire"
)

func TestKnownARealSlurmIsNotGivenTuttisIdOfAnEnsemble(t *testing.T) {
	env := OfScript(&wire.StartShare{
		Job: 1001, Task: &wire.Task{ArrayId: 1000, Script: &tuttiv1.Script{}}, Setting: &wire.Setting{BatchEnv: []string{"SLURM_JOB_ID=7"}},
	}, &user.User{})
	var wrong error
	if Value(env, "SLURM_ARRAY_JOB_ID") == "1000" {
		wrong = errors.New("its scancel would take that for a job of Slurm's")
	}
	knownbug.Expect(t, "an ensemble's id on a Slurm cluster", wrong)
}
