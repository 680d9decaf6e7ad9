package batchjob

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"tutti/internal/contract/wire"
	"tutti/internal/scripts/watchdog"
)

func TestAGuardLeavesOnceItsStepsDaemonHasDied(t *testing.T) {
	left := make(chan bool)
	go func() {
		new(vigil).awaitEnd(nil, os.Getppid()+1)
		close(left)
	}()
	select {
	case <-left:
	case <-time.After(time.Minute):
		t.Error("it is still there")
	}
}

func TestOneGuardsSignalIsAShutdownOnlyIfSlurmHasNotEndedTheJob(t *testing.T) {
	t.Setenv("SLURMD_NODENAME", "ash1")
	for state, shutDown := range map[string]bool{"RUNNING": true, "COMPLETING": false} {
		commands, events := t.TempDir(), make(chan func(), 1)
		if err := os.WriteFile(filepath.Join(commands, "squeue"), []byte("#!/bin/sh\necho '"+state+"|N/A|ash[1-2]|'\n"), 0o700); err != nil {
			t.Fatal(err)
		}
		s := &guardedScripts{
			ticket: &wire.PilotTicket{Commands: commands}, post: func(event func()) { events <- event }, roll: newRoll("ash[1-2]"), state: &wire.ShareState{},
			guards: &guards{nodes: 2, said: map[string]map[string]int64{}}, inquest: inquest{stopped: watchdog.Now().Add(time.Minute)},
		}
		s.guards.hear("ash2", toldWord, 0)
		for !s.findLoss(true) {
			(<-events)()
		}
		if s.explained != shutDown {
			t.Errorf("with its job %s, the pilot says that %s, and explained is %t", state, s.loss, s.explained)
		}
	}
}
