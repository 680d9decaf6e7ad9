package batchjob

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"tutti/internal/contract/knownbug"
)

// joinJob gives this process the variables of a guard, in a job that is like no other on the machine.
func joinJob(t *testing.T) {
	for name, value := range map[string]string{"SLURM_JOB_ID": "7", "SLURM_JOB_RESERVATION": rand.Text(), "SLURMD_NODENAME": "ash1", "SLURM_STEP_ID": "0"} {
		t.Setenv(name, value)
	}
}

func isAlive(pid int) bool {
	p, _ := procfs.NewProc(pid) // Stat fails too.
	stat, err := p.Stat()
	return err == nil && stat.State != "Z"
}

func TestAGuardKillsTheTasksThatSlurmHasLostAndNothingElse(t *testing.T) {
	joinJob(t)
	listAsStep(t, os.Getpid())
	pids := map[string]int{}
	cases := map[string]bool{
		"SLURM_STEP_ID=1": true, "SLURM_STEP_ID=0": false, "-u SLURM_STEP_ID": false, "SLURM_STEP_ID=1 SLURM_JOB_ID=8": false,
		"SLURM_STEP_ID=-5": false, "SLURM_STEP_ID=4294967291": false,
		"SLURM_STEP_ID=1 SLURMD_NODENAME=ash2": false, "SLURM_STEP_ID=1 SLURM_JOB_RESERVATION=" + rand.Text(): false,
	}
	for env := range cases {
		_, pids[env] = startTask(t, fmt.Sprintf("exec env %s sh -c 'echo $$; exec sleep 600'", env))
	}
	must(t, (&tasks{node: "ash1"}).killAll())
	for env, killed := range cases {
		if isAlive(pids[env]) == killed {
			t.Errorf("with %s, whether a process was killed is %t", env, !killed)
		}
	}
}

func TestAGuardWithNoReservationKnowsItsTasksByItsPilotsName(t *testing.T) {
	joinJob(t)
	t.Setenv(reservationName, "")
	t.Setenv(pilotName, rand.Text())
	listAsStep(t, os.Getpid())
	_, own := startTask(t, "exec env SLURM_STEP_ID=1 sh -c 'echo $$; exec sleep 600'")
	_, other := startTask(t, "exec env SLURM_STEP_ID=1 "+pilotName+"="+rand.Text()+" sh -c 'echo $$; exec sleep 600'")
	must(t, (&tasks{node: "ash1"}).killAll())
	if isAlive(own) || !isAlive(other) {
		t.Errorf("whether its own task lives is %t, and another cluster's %t", isAlive(own), isAlive(other))
	}
}

func TestAGuardRemembersATaskWithNoVariablesWhoseParentHasEnded(t *testing.T) {
	joinJob(t)
	shell, orphan := startTask(t, `env -i sh -c 'echo $$; exec sleep 600'; :`)
	node := &tasks{node: "ash1"}
	listAsStep(t, shell.Process.Pid)
	if node.isEmpty() {
		t.Fatal("it finds no task")
	}
	must(t, shell.Process.Kill())
	_ = shell.Wait() // It was killed.
	listAsStep(t, os.Getpid())
	if must(t, node.killAll()); isAlive(orphan) {
		t.Error("the task lives")
	}
}

func TestWhatFollowsAGuardsDeathSparesAStepThatBeginsAsItLooks(t *testing.T) {
	joinJob(t)
	_, orphan := startTask(t, "exec env SLURM_STEP_ID=1 sh -c 'echo $$; exec sleep 600'")
	_, later := startTask(t, "echo $$; exec sleep 600")
	// Slurm lists the later step from its third answer to its nineteenth.
	count := filepath.Join(t.TempDir(), "count")
	t.Setenv(commandsName, fakeCommand(t, "scontrol", fmt.Sprintf("echo >> %s; echo PID; case $(wc -l < %[1]s) in [3-9]|1?) echo %d 7 2; esac", count, later)))
	done := make(chan struct{})
	go func() {
		defer close(done)
		killLeftovers()
	}()
	for asked := []byte(nil); len(asked) < 5; time.Sleep(guardNap / 10) {
		asked, _ = os.ReadFile(count) // It is made by the first question.
	}
	if isAlive(orphan) || !isAlive(later) {
		t.Errorf("whether the orphan lives is %t, and the later step %t", isAlive(orphan), isAlive(later))
	}
	<-done
}

func TestAGuardFindsATaskWithNoVariablesThatLostItsParentUnseen(t *testing.T) {
	joinJob(t)
	shell, orphan := startTask(t, `SLURM_STEP_ID=1 sh -c "env -i sh -c 'echo \$\$; exec sleep 600' &"`)
	must(t, shell.Wait())
	listAsStep(t, os.Getpid())
	var wrong error
	if must(t, (&tasks{node: "ash1"}).killAll()); isAlive(orphan) {
		wrong = errors.Join(errors.New("the task lives"), syscall.Kill(orphan, syscall.SIGKILL))
	}
	knownbug.Expect(t, "G4-1", wrong)
}
