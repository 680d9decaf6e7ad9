package e2e

import "testing"

func TestARunningScriptIsToldTheClusterThatOverrodeItsPartition(t *testing.T) {
	s := newSite(t)
	if said, code := s.slurmShell()(`printf '#!/bin/sh\n#SBATCH -p ash -t 1\necho $SLURM_JOB_PARTITION > told\n' | sbatch --wait -M birch >&2 && cat told`); code != 0 || said != "birch\n" {
		t.Errorf("it exited with %d, and said %q", code, said)
	}
}
