package e2e

import (
	"fmt"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"tutti/api/tuttiv1"
)

// What a command is asked for is done or refused, and never dropped.

func TestAScriptThatOnlyAnAlternativeHasIsRefused(t *testing.T) {
	newShell(t).shows(newSite(t).says(2, "tutti", "submit", "-t", "1m", "--piece", "ash:1,or=birch:1,script="+writeFile(t, "job.sh", "true")), "its piece has none")
}

func TestScancelTakesTheOnlyPieceOfAJobForTheJob(t *testing.T) {
	s := newSite(t)
	id := s.running(s.spec(1, time.Hour, "sleep 10")).Summary.Id
	s.says(0, "scancel", fmt.Sprint(id, "+0"))
	s.finish(id, tuttiv1.State_STATE_CANCELLED)
}

func TestSrunOutsideAJobHeedsItsVariables(t *testing.T) {
	run := newSite(t).slurmShell()
	for setting, want := range map[string]int{"SLURM_NTASKS=3": 3, "SLURM_NNODES=2": 2, "SLURM_NNODES=2 SLURM_NTASKS=1": 1, "SLURM_DEPENDENCY=afterok:$(sbatch --parsable -p ash --wrap false)": 0} {
		if out, _ := run(setting + " srun -p ash -t 1 echo ran"); strings.Count(out, "ran") != want {
			t.Errorf("with %s, it said %q", setting, out)
		}
	}
}

func TestKillOnInvalidDepTakesOnlyYesOrNo(t *testing.T) {
	newShell(t).shows(newSite(t).says(1, "sbatch", "-p", "ash", "--kill-on-invalid-dep=false", "--wrap", "true"), "yes or no")
}

func TestAnAllocationUnderNohupOutlivesItsLogin(t *testing.T) {
	s := newSite(t)
	cmd := s.atLogin("nohup", "", "alloc", "-M", "ash", "-t", "1m", "--", "sh", "-c", "echo > began; sleep 2")
	cmd.Args[1], cmd.Path = cmd.Path, must(exec.LookPath("nohup"))(t)
	check(t, cmd.Start())
	s.read("began")
	check(t, cmd.Process.Signal(syscall.SIGHUP))
	check(t, cmd.Wait())
}

func TestAllocLeavesAFilesKeyAndOutlastsItsShortPiece(t *testing.T) {
	s := newSite(t)
	file := writeFile(t, "run.toml", `key = "k"
limit = "1m"
piece = [{cluster = "ash", nodes = 1, command = "true"}, {cluster = "birch", nodes = 1, command = "true", limit = "1s"}]`)
	s.says(0, "tutti", "alloc", file, "--", "sleep", "3")
	s.says(0, "tutti", "submit", file)
}

func TestTheLimitFlagOverridesAFileWhosePiecesAllHaveTheirOwn(t *testing.T) {
	file := writeFile(t, "run.toml", `piece = [{cluster = "ash", nodes = 1, command = "sleep 2", limit = "1s"}]`)
	newSite(t).says(0, "tutti", "submit", "--wait", "--limit", "1m", file)
}
