package batchjob

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"tutti/internal/scripts/jobenv"
)

// Slurm may kill a guard with the tasks that it can find, as at the end of KillWait, and then calls the node clean. So a guard
// leaves a shell behind, which has lost its parent and left its group. Slurm finds that shell only where it finds every task.

// cleanUpAfterDeath has the node emptied if this process dies before it calls what is returned.
func cleanUpAfterDeath(dir string) (needless func(), _ error) {
	program, err := os.Executable()
	if err != nil {
		return nil, err
	}
	waits, word, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer waits.Close()
	shell := exec.Command("/bin/sh", "-c", `trap '' TERM INT HUP; { read -r _ <&3 || exec "$@"; } &`, "sh", program, Word, leftoversWord, dir)
	shell.ExtraFiles, shell.SysProcAttr = []*os.File{waits}, &syscall.SysProcAttr{Setsid: true}
	return func() { fmt.Fprintln(word) }, shell.Run()
}

// killLeftovers follows a guard's death. The tasks that Slurm knows of may be in their grace, or the job may go on with
// other guards. So it leaves the node to those, and kills only what it had found before Slurm was seen to have no step there.
func killLeftovers() {
	for t := (&tasks{node: ownNode()}); !hasLaterGuard(); time.Sleep(guardNap) {
		found, _ := t.list() // With no step left, Slurm has no list to give.
		if listed, _ := listedBySlurm(t.node); len(listed) > 0 {
			continue
		} else if len(found) == 0 {
			return
		}
		signalSteps(found, syscall.SIGKILL)
	}
}

func hasLaterGuard() bool {
	step := func(env []string) (number int) {
		_, _ = fmt.Sscan(jobenv.Value(env, "SLURM_STEP_ID"), &number) // Without one it is no later.
		return number
	}
	return slices.ContainsFunc(ownProcesses(), func(p procfs.ProcStat) bool {
		env := environmentOf(p.PID)
		return isOfThisJob(env) && jobenv.Value(env, bridgeName) != "" && step(env) > step(os.Environ())
	})
}
