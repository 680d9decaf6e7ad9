package batchjob

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/knownbug"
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

func TestAnExitAtSlurmsSignalHasTwoReadingsWhileTheControllerStaysAway(t *testing.T) {
	t.Setenv("SLURMD_NODENAME", "ash1")
	const exit = core.Time(time.Minute)
	for told, inDoubt := range map[core.Time]bool{0: false, exit - 1: true, 2 * exit: false} {
		events := make(chan func())
		s := &guardedScripts{
			ticket: &wire.PilotTicket{Commands: fakeCommand(t, "squeue", "exit 1")}, post: func(f func()) { events <- f },
			guards: &guards{toldAt: told}, roll: newRoll("ash1"), inquest: inquest{stopped: exit, asking: true}, allowed: core.Never,
			state: &wire.ShareState{Outcome: wire.Outcome_OUTCOME_COMPLETED, Ran: true, Stopped: int64(exit)},
		}
		// This is the last question, with slowAnswer used up.
		for s.askAboutExit(true, watchdog.Now()); s.asking; {
			(<-events)()
		}
		if s.correct(s.state); (s.findings().Basis == wire.Basis_BASIS_TWO_READINGS) != inDoubt {
			t.Errorf("after a signal at %v, it is %v, with %v", time.Duration(told), s.state, s.findings())
		}
	}
}

func TestALostPieceHasAFenceForANodeThatWasNeitherSweptNorYetMissed(t *testing.T) {
	lost := &wire.ShareState{Outcome: wire.Outcome_OUTCOME_NODE_FAILURE, Ran: true}
	s := &guardedScripts{
		ticket: &wire.PilotTicket{NodeTimeout: int64(time.Hour)}, guards: &guards{nodes: 2, lost: true}, roll: newRoll("ash[1-2]"), state: lost, told: lost,
	}
	for _, node := range s.roll.nodes {
		s.roll.heard[node] = watchdog.Now().Add(time.Minute) // No stall of this test makes it missing.
	}
	var wrong error
	if found := s.findings(); found.Lingers <= 0 {
		wrong = fmt.Errorf("no guard has swept, and the pilot finds only %v", found)
	}
	knownbug.Expect(t, "the next attempt does not wait for a node that is set down just after its slurmd has died", wrong)
}
