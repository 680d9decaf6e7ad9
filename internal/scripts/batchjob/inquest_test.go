package batchjob

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"tutti/internal/contract/wire"
	"tutti/internal/scripts/watchdog"
)

func TestAStepsDeathThatSlurmHearsOfLateStillCountsAfterANotice(t *testing.T) {
	for later, lost := range map[string]bool{"RUNNING|12:00|n1|0:15": true, "RUNNING|12:00|n1|0:0": false, "PREEMPTED|12:00|n1|0:0": false} {
		commands, loop := t.TempDir(), make(chan func(), 1)
		squeue := "#!/bin/sh\nif mkdir $0.asked; then echo 'RUNNING|12:00|n1|0:0'; else echo '" + later + "'; fi\n"
		if err := os.WriteFile(filepath.Join(commands, "squeue"), []byte(squeue), 0o700); err != nil {
			t.Fatal(err)
		}
		s := &guardedScripts{
			ticket: &wire.PilotTicket{Commands: commands}, post: func(event func()) { loop <- event },
			state: &wire.ShareState{Outcome: wire.Outcome_OUTCOME_COMPLETED, Stopped: int64(watchdog.Now())},
		}
		for s.openInquest(); s.asking; {
			(<-loop)()
		}
		if (s.loss != "") != lost {
			t.Errorf("with %q the loss is %q", later, s.loss)
		}
	}
}

func TestAGuardLeavesOnceItsStepsDaemonHasDied(t *testing.T) {
	left := make(chan bool)
	go func() {
		awaitEnd(nil, os.Getppid()+1)
		close(left)
	}()
	select {
	case <-left:
	case <-time.After(time.Minute):
		t.Error("it is still there")
	}
}
