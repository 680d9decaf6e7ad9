package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
)

func slicedInto(slices int) string {
	return strings.Replace(smallSite, `names = "ash[1-4]"`, fmt.Sprint("names = \"ash[1-4]\"\nslices = ", slices), 1)
}

func small(slices int32, runtime time.Duration, clusters ...string) *tuttiv1.JobSpec {
	spec := simulated(1, runtime, clusters...)
	spec.Pieces[0].Nodes, spec.Pieces[0].Cpus = slices, 1
	return spec
}

// An agent that stands for two machines can confine no script, whatever its host.
func TestSlicesThatCannotBeConfinedRunOnlyJobsWithNoScript(t *testing.T) {
	sh, s := newOperatedSite(t, slicedInto(4))
	sh.shows(sh.run(0, "clusters"), "1/4 of a machine", `No script can be confined, so none runs, on ash1-slice\[1-4\]`)
	sh.shows(sh.run(2, "submit", "-M", "ash", "-t", "1m", "--command", "true"), "only slices", "how many CPUs")
	sh.shows(sh.run(2, "submit", "-M", "ash", "-t", "1m", "--exclusive"), "only as slices")

	spec := s.spec(1, time.Minute, "touch escaped")
	spec.Pieces[0].Cpus = 1
	sh.shows(s.finish(s.submit(spec).Id, tuttiv1.State_STATE_FAILED).Summary.Reason, "cannot confine")
	if _, err := os.Stat(filepath.Join(s.work, "escaped")); err == nil {
		t.Error("the script ran")
	}
	s.finish(s.submit(small(16, 0, "ash", "birch")).Id, tuttiv1.State_STATE_COMPLETED)

	sh.run(0, "drain", "ash2")
	shown, _ := s.slurmShell()("sinfo -h -n ash2 -o '%n %c %t'; sinfo -R")
	sh.shows(shown, "ash2 1 drain", `ash2-slice\[1-4\]`)
}

func TestIdleMachinesAreSlicedAnewAndKeepTheirAgents(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	processes := len(s.pids())
	for _, slices := range []int{2, 4, 1} {
		file := writeFile(t, "new.toml", slicedInto(slices))
		sh.shows(sh.run(1, "restart", "--site", file), `changes the slices of ash\[1-4\]`)
		sh.run(0, "drain", "ash[1-4]")
		sh.run(0, "restart", "--site", file)
		sh.shows(sh.run(0, "nodes"), fmt.Sprintf(`ash +drained +%d `, 4*slices))
		sh.run(0, "resume", "ash[1-4]")
		s.finish(s.submit(small(int32(4*slices), 0, "ash")).Id, tuttiv1.State_STATE_COMPLETED)
		if len(s.pids()) != processes {
			t.Errorf("with %d slices the processes are %v", slices, s.pids())
		}
	}
}

func TestMachinesThatAreOnlyNamedLikeSlicesStayWhole(t *testing.T) {
	told := filepath.Join(t.TempDir(), "told")
	program := writeFile(t, "program", "#!/bin/sh\necho $SLURM_SCRIPT_CONTEXT $SLURMD_NODENAME >>"+told)
	check(t, os.Chmod(program, 0o700))
	sh, s := newOperatedSite(t, strings.NewReplacer("ash[1-4]", "x-slice[1-3],x", `"ash"`, fmt.Sprintf("'ash'\nprolog = %q\nhealth = %[1]q", program)).Replace(smallSite))
	s.finish(s.submit(s.spec(4, time.Minute, "echo $TUTTI_NODES $SLURM_JOB_NODELIST $SLURMD_NODENAME $(srun printenv HOSTNAME | sort) >seen")).Id, tuttiv1.State_STATE_COMPLETED)
	if seen := s.read("seen"); seen != "x-slice[1-3],x x-slice[1-3],x x-slice1 x x-slice1 x-slice2 x-slice3" {
		t.Errorf("the script saw %s", seen)
	}
	sh.shows(string(must(os.ReadFile(told))(t)), "prolog_slurmd x-slice2", "(?m)^x-slice2$")
	sh.run(0, "drain", "x")
	shown, _ := s.slurmShell()("sinfo -h -p ash -o '%n %t'")
	sh.shows(shown, "x drain", "x-slice1 idle")
}
