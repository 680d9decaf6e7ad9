package e2e

import (
	"strings"
	"testing"
)

func TestADependencyOnAPieceIsNeverWidenedInSilence(t *testing.T) {
	const held = `w=$(sbatch --parsable -H -t 1 -p ash : -p birch job.sh); j=$(sbatch --parsable -H -p ash -t 1 job.sh); `
	s := newSite(t)
	if said := s.says(2, "tutti", "submit", "-M", "ash", "-t", "1m", "--after", "afterok:7000+1"); !strings.Contains(said, "give the number before the +") {
		t.Errorf("tutti submit said %q", said)
	}
	shell := s.slurmShell()
	for line, want := range map[string]string{
		`sbatch -p ash -t 1 -d afterok:$w+1 job.sh`:           "it waits for every piece",
		`scontrol update JobId=$j Dependency=afternotok:$w+1`: "it waits for every piece",
	} {
		if got, code := shell(held + line + " 2>&1"); code != 0 || !strings.Contains(got, want) {
			t.Errorf("%s\nexited with %d, and said %q", line, code, got)
		}
	}
}

func TestScontrolSaysThatAFinishedTaskOrPieceHasFinished(t *testing.T) {
	const finished = `a=$(sbatch --parsable -H -t 1 -p ash -a 1-2 job.sh); w=$(sbatch --parsable -H -t 1 -p ash : -p birch job.sh); scancel ${a}_2 $w; `
	shell := newSite(t).slurmShell()
	for _, line := range []string{`requeue ${a}_2`, `requeue $w+1`, `hold ${a}_2`, `hold ${a}_[1-2]`, `update JobId=${a}_2 TimeLimit=5`} {
		if got, code := shell(finished + "scontrol " + line + " 2>&1"); code != 1 || !strings.Contains(got, "finished") {
			t.Errorf("%s\nexited with %d, and said %q", line, code, got)
		}
	}
}
