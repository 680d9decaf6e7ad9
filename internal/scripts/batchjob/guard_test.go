package batchjob

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"tutti/internal/contract/core"
	"tutti/internal/scripts/watchdog"
)

// startTask runs a script, and returns once that has printed the id of a process.
func startTask(t *testing.T, script string) (task *exec.Cmd, printed int) {
	task = exec.CommandContext(t.Context(), "sh", "-c", script)
	task.Dir = t.TempDir()
	output, err := task.StdoutPipe()
	if err == nil {
		err = task.Start()
	}
	if err == nil {
		_, err = fmt.Fscan(output, &printed)
	}
	if err != nil {
		t.Fatal(err)
	}
	return task, printed
}

// listAsStep has scontrol give some processes for step 1.
func listAsStep(t *testing.T, pids ...int) {
	var list strings.Builder
	for _, pid := range pids {
		fmt.Fprintln(&list, pid, "7 1 - -")
	}
	t.Setenv(commandsName, fakeCommand(t, "scontrol", "cat <<END\n"+list.String()+"END"))
}

func TestAGuardSparesTheMachineThatSlurmListsForAStepBeingLaunched(t *testing.T) {
	const script = "echo $$; exec sleep 600"
	bystander, other := startTask(t, script)
	task, own := startTask(t, script)
	late, node := lateSteps{}, &tasks{node: "ash1"}
	late.expect(1)
	listAsStep(t, other, os.Getpid())
	late.catchUp(node)
	listAsStep(t, own)
	late.catchUp(node)
	for cmd, want := range map[*exec.Cmd]syscall.Signal{bystander: syscall.SIGKILL, task: syscall.SIGTERM} {
		_ = cmd.Process.Kill() // It dies of the first signal.
		if err := cmd.Wait(); cmd.ProcessState.Sys().(syscall.WaitStatus).Signal() != want {
			t.Errorf("a process ended with %v, want %v", err, want)
		}
	}
}

func TestAGuardSignalsAShellBeforeItsCommand(t *testing.T) {
	shell, command := startTask(t, `sh -c 'echo $$; exec sleep 600'; : > next`)
	_, deaf := startTask(t, "trap '' TERM; echo $$; exec sleep 600")
	// A long list between the two stands for a guard that loses its CPU.
	pids := []int{command}
	for range 50_000 {
		pids = append(pids, deaf)
	}
	listAsStep(t, append(pids, shell.Process.Pid)...)
	lateSteps{}.signal(&tasks{node: "ash1"}, syscall.SIGTERM, core.Never)
	ended := shell.Wait()
	if _, err := os.Stat(filepath.Join(shell.Dir, "next")); err == nil {
		t.Errorf("the shell ran its next command, and ended with %v", ended)
	}
}

// The pilot's orders cross the guard's word that Slurm has signalled its node.
func TestAGuardSignalsNoTaskThatSlurmHasSignalled(t *testing.T) {
	joinJob(t)
	for stays, want := range map[bool]syscall.Signal{false: syscall.SIGKILL, true: syscall.SIGTERM} {
		task, pid := startTask(t, "echo $$; exec sleep 600")
		listAsStep(t, pid)
		g := &guard{vigil: &vigil{}, tasks: &tasks{node: "ash1"}, late: lateSteps{}, voice: &voice{}, graceEnds: core.Never}
		if g.heed(); stays {
			g.obey(stayWord, 0) // That signal was the owner's.
		}
		g.obey(stopWord, 2*int64(watchdog.Now()))
		g.obey(earlierWord, 1)
		g.late.catchUp(g.tasks)
		_ = task.Process.Kill() // It dies of the first signal.
		if err := task.Wait(); task.ProcessState.Sys().(syscall.WaitStatus).Signal() != want {
			t.Errorf("where the guard stays is %t, the task ended with %v, want %v", stays, err, want)
		}
	}
}
