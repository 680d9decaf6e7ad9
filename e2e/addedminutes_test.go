package e2e

import "testing"

func TestARefusedDependencyAddsNoMinutesToAnArray(t *testing.T) {
	got, _ := newSite(t).slurmShell()(`gate=$(sbatch --parsable --hold -p ash job.sh)
array=$(sbatch --parsable -p ash -a 0-1 -d afterok:$gate -t 10 --wrap true)
scontrol update JobId=$array Dependency=afterok:999001 TimeLimit=+1 2>/dev/null ||
  scontrol update JobId=$array Dependency=afterany:$gate TimeLimit=+1
squeue -hr -j $array -o %l`)
	if got != "11:00\n11:00\n" {
		t.Errorf("the limits are %q", got)
	}
}
