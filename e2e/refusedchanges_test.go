package e2e

import (
	"strings"
	"testing"
)

func TestSlurmsCommandsOnJobsThatWait(t *testing.T) {
	const verbs = `set -e; job() { sbatch --parsable -p ash -t 1 "$@" job.sh; }; `
	const soon = `for i in $(seq 300); do squeue -hr -o %r -j $a | grep -q Never && break; sleep 0.1; done; `
	shell := newSite(t).slurmShell()
	for line, want := range map[string]string{
		`j=$(job -H --deadline=now+30minutes); ! scontrol update jobid=$j timelimit=60 && squeue -h -o '%T %l' -j $j`:                 "PENDING 1:00",
		`j=$(job -H -d singleton --deadline=now+30minutes); ! scontrol update jobid=$j timelimit=60 && squeue -h -o '%T %l' -j $j`:    "PENDING 1:00",
		`job -b 2099-01-01T10:00 --deadline=2099-01-01T10:01 2>&1 | grep -o 'no time to start'`:                                       "no time to start",
		`h=$(job -H); a=$(job -a 1-2 -d afterok:$h); squeue -hr -o %E -j $a | sed s/$h/H/`:                                            "afterok:H afterok:H",
		`h=$(job -H); a=$(job -a 1 -d afterok:$h --kill-on-invalid-dep=no); scancel $h; ` + soon + `squeue -hr -o %r -j $a`:           "DependencyNeverSatisfied",
		`h=$(job -H); a=$(job -a 1 -d singleton,afterok:$h --kill-on-invalid-dep=no); scancel $h; ` + soon + `squeue -hr -o %r -j $a`: "DependencyNeverSatisfied",
	} {
		if got, code := shell(verbs + line); code != 0 || !strings.HasSuffix(strings.Join(strings.Fields(got), " "), want) {
			t.Errorf("%s\nexited with %d, and said %q", line, code, got)
		}
	}
}
