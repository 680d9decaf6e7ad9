package sbatch

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"tutti/api/tuttiv1"
	"tutti/internal/scripts/jobenv"
)

func inherited(script *tuttiv1.Script) string {
	text := fmt.Sprintf("%#o", script.GetUmask())
	for _, limit := range script.Limits {
		text += fmt.Sprint(" ", limit.Name, "=", limit.Soft)
	}
	if script.Login {
		text += " login"
	}
	return text
}

func TestWhatAScriptTakesFromItsSubmitter(t *testing.T) {
	for lines, want := range map[string]string{
		"": "027 NOFILE=2 STACK=1", "--propagate": "027 MEMLOCK=3 NOFILE=2 STACK=1", "--propagate=none": "027",
		"--propagate=stack,MEMLOCK,STACK": "027 MEMLOCK=3 STACK=1", "--propagate=STACK\nhetjob": "027 STACK=1",
		"--propagate=NONE --export=NONE": "027 login", "--propagate=NONE --export=A=1": "027 login", "--propagate=NONE --export=NIL": "027",
		"--propagate=NONE --export=A=1,ALL": "027", "--propagate=NONE --get-user-env": "027 login",
	} {
		r := request("-M tern -t 5\n" + lines)
		r.Process = &jobenv.Process{Umask: 0o27, Gid: 9, Limits: jobenv.Limits{unix.RLIMIT_STACK: 1, unix.RLIMIT_NOFILE: 2, unix.RLIMIT_MEMLOCK: 3}}
		job := mustRead(t, r)
		pieces := job.Spec.Pieces
		if got := inherited(pieces[0].Script); got != want || pieces[len(pieces)-1].Script.GetGid() != 9 || job.Warnings != nil {
			t.Errorf("%q gives %s and %q, want %s", lines, got, job.Warnings, want)
		}
	}
	if _, err := Read(request("-M tern --propagate=STAK")); err == nil || !strings.Contains(err.Error(), "STACK") {
		t.Errorf("got %v", err)
	}
}

func TestSlurmsUmaskVariable(t *testing.T) {
	r := request("-M tern -t 5")
	r.Env = []string{"SLURM_UMASK=0077"}
	if got := inherited(mustRead(t, r).Spec.Pieces[0].Script); got != "077" {
		t.Errorf("got %s", got)
	}
	r = request("-M tern -t 5")
	r.Env, r.Process = []string{"SLURM_UMASK=0022", "SLURM_STEP_ID=0"}, &jobenv.Process{Umask: 0o77}
	if script := mustRead(t, r).Spec.Pieces[0].Script; inherited(script) != "077" || slices.Contains(script.Env, r.Env[0]) {
		t.Errorf("a step's old umask is in %v", script)
	}
	r = request("-M tern -t 5")
	r.Env = []string{"SLURM_UMASK=private"}
	if _, err := Read(r); err == nil || !strings.Contains(err.Error(), "SLURM_UMASK") {
		t.Errorf("got %v", err)
	}
}

func TestOptionsAreRepeatedInVariables(t *testing.T) {
	for lines, want := range map[string]string{
		"-d afterok:1001": "SLURM_JOB_DEPENDENCY=afterok:1001", "-q high": "SLURM_JOB_QOS=high", "-O": "SLURM_OVERCOMMIT=1",
		"--ntasks-per-socket=2": "SLURM_NTASKS_PER_SOCKET=2", "--threads-per-core=1": "SLURM_THREADS_PER_CORE=1", "--reservation=beam": "SLURM_JOB_RESERVATION=beam",
		"--gpu-bind=closest": "SLURM_GPU_BIND=closest", "-m cyclic\nhetjob": "SLURM_DISTRIBUTION_HET_GROUP_1=cyclic",
		"-n2 -c3 --gpus-per-task=1": "SLURM_TRES_PER_TASK=cpu=3,gres/gpu=1", "--tres-per-task=gres/gpu=2": "SLURM_GPUS_PER_TASK=2",
		"hetjob\n-J ocean": "SLURM_JOB_NAME_HET_GROUP_1=ocean", "--export=NONE -D /scratch": "TUTTI_DIR=/home/ann/site",
	} {
		r := request("-M corvid -t 5\n" + lines)
		r.Env = []string{"TUTTI_DIR=site"}
		if env := jobenv.Merge(mustRead(t, r).Spec.Pieces[0].Script.Env); !slices.Contains(env, want) {
			t.Errorf("%q gives %q, want %s", lines, env, want)
		}
	}
}
