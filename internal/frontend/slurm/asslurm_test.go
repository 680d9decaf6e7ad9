package slurm

import (
	"strings"
	"testing"
	"time"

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

func TestFiltersAreReadAsInSlurm(t *testing.T) {
	mine, bobs := ended(1001, tuttiv1.State_STATE_COMPLETED, noon), queued(1002, "corvid:1", 0)
	bobs.User, bobs.Account = "bob", "physics"
	bobs.State, bobs.Start, bobs.Nodes = tuttiv1.State_STATE_RUNNING, noon, []string{"g9"}
	r := newRig(t, mine, bobs)
	const sacct = "sacct -nP -o JobID -S 2020-01-01 "
	r.prints(sacct+"-u bob -a", "1001", "1002")
	r.prints(sacct+"-a -u bob", "1002")
	r.prints(sacct+"-a -M corvid -L", "1001", "1002")
	r.prints(sacct+"-a -L -M corvid", "1002")
	r.prints(sacct+"-a -A Physics", "1002")
	t.Setenv("SLURMD_NODENAME", "g9")
	r.prints("squeue -h -o %i -A PHYSICS", "1002")
	r.prints("squeue -h -o %i -w localhost", "1002")
	t.Setenv("SLURM_CLUSTERS", "corvid")
	r.prints(sacct+"-a -L", "1001", "1002")
}

func TestRequeuedRunsAreSoughtFromMidnight(t *testing.T) {
	now := time.Unix(noon, 0)
	if p, err := periodOf(&selection{states: []state{requeued}}, "", "now", now); err != nil || p.from != noon-12*3600 {
		t.Errorf("the period is %v, %v", p, err)
	}
}

func TestAccountsThatDifferOnlyInCaseAreKeptApart(t *testing.T) {
	upper, lower := queued(1001, "basalt:1", 0), queued(2001, "basalt:1", 0)
	upper.Account, lower.Account = "Bio", "bio"
	r := newRig(t, upper, lower)
	r.prints("squeue -h -o %i -A Bio", "1001")
	r.cancels("-A Bio", 1001)
	r.cancels("-A Bio,bio", 1001, 2001)
	r.cancels("-A BIO", 2001)
	upper.Account = "Chem" // The site has dropped it.
	twin := queued(3001, "basalt:1", 0)
	twin.Account = "chem"
	newRig(t, upper, twin).cancels("-A Chem", 1001)
	r = newRig(t, lower)
	r.prints("squeue -h -o %i -A Bio")
	r.cancels("-A Bio")
	r.standings = []*tuttiv1.Standing{{Account: "Bio", User: "ann"}, {Account: "bio", User: "bob"}}
	r.prints("sshare -ahP -M basalt -o Account -A Bio", "Bio")
	r.prints("sshare -ahP -M basalt -o Account -A BIO", "bio")
}

func TestEachPartitionHasItsOwnTimeLimit(t *testing.T) {
	r := newRig(t)
	r.maxLimits = map[int]float64{2: 3600}
	r.prints("sinfo -h -o %R|%l", "basalt|7-00:00:00", "corvid|1:00:00")
	if out, _, _ := r.run("scontrol show partition"); strings.Count(out, "MaxTime=01:00:00") != 1 {
		t.Errorf("it shows\n%s", out)
	}
}
