package slurmcli

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"tutti/internal/contract/knownbug"
	"tutti/internal/contract/site"
)

func TestKnownAWrapperForSbatchAloneHidesTheOtherCommands(t *testing.T) {
	wrappers, all := t.TempDir(), t.TempDir()
	err := os.WriteFile(filepath.Join(wrappers, "sbatch"), nil, 0o700)
	for _, name := range []string{"scontrol", "squeue", "sinfo", "sbatch", "scancel", "srun"} {
		err = errors.Join(err, os.WriteFile(filepath.Join(all, name), nil, 0o700))
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Setenv("PATH", wrappers+":"+all)
	t.Setenv("SLURM_CONF", "")
	_, wrong := ForLoginNode(site.Slurm{}, "tutti-")
	knownbug.Expect(t, "T78-7", wrong)
}
