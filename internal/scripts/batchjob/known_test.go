package batchjob

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"tutti/internal/contract/knownbug"
	"tutti/internal/scripts/watchdog"
)

func TestKnownASlurmdThatHasDiedAndIsBackLooksSound(t *testing.T) {
	booted := filepath.Join(t.TempDir(), "booted")
	t.Setenv(commandsName, fakeCommand(t, "scontrol", "cat "+booted))
	must(t, os.WriteFile(booted, []byte("Boot time = 2027-01-01T08:00:00\n"), 0o600))
	hasDied := watchSlurmd()
	if hasDied() {
		t.Fatal("it has not died yet")
	}
	must(t, os.WriteFile(booted, []byte("Boot time = 2027-01-01T09:00:00\n"), 0o600))
	var wrong error
	if !hasDied() {
		wrong = errors.New("nothing tells the pilot that steps could not be launched for a while")
	}
	knownbug.Expect(t, "T51-7", wrong)
}

// The pilot's order crosses the guard's word that Slurm has signalled its node.
func TestKnownAGuardSignalsTasksThatSlurmHasSignalled(t *testing.T) {
	joinJob(t)
	_, task := startTask(t, "exec env SLURM_STEP_ID=1 sh -c 'echo $$; exec sleep 600'")
	listAsStep(t, task)
	g := &guard{vigil: &vigil{}, tasks: &tasks{node: "ash1"}, late: lateSteps{}, voice: &voice{}}
	g.heed()
	g.obey(stopWord, 2*int64(watchdog.Now()))
	_ = syscall.Kill(task, syscall.SIGKILL) // It may have ended.
	var wrong error
	if len(g.late) > 0 {
		wrong = fmt.Errorf("the steps %v have had a second SIGTERM", g.late)
	}
	knownbug.Expect(t, "T51-5", wrong)
}
