package batchjob

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"tutti/internal/contract/core"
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

func TestOneGuardsSignalIsAShutdownOnlyIfSlurmSaysThatTheJobRunsOn(t *testing.T) {
	t.Setenv("SLURMD_NODENAME", "ash1")
	for state, shutDown := range map[string]bool{"RUNNING": true, "COMPLETING": false, "": false} {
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

func TestANoticeOfPreemptionThatHasReachedOneGuardIsNoShutdown(t *testing.T) {
	t.Setenv("SLURMD_NODENAME", "ash1")
	events := make(chan func(), 1)
	s := &guardedScripts{
		ticket: &wire.PilotTicket{Commands: fakeCommand(t, "squeue", "echo 'RUNNING|2027-01-01T08:00:00|ash[1-2]|'"), NodeTimeout: int64(time.Hour)},
		post:   func(event func()) { events <- event }, roll: newRoll("ash[1-2]"), state: &wire.ShareState{},
		guards: &guards{nodes: 2, said: map[string]map[string]int64{}}, inquest: inquest{stopped: watchdog.Now().Add(time.Minute)},
	}
	s.guards.hear("ash2", toldWord, 0)
	s.findLoss(true)
	if (<-events)(); s.findLoss(true) {
		t.Errorf("the pilot says that %s", s.loss)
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

func TestAnyEndHasAFenceForEachNodeThatWasNotSwept(t *testing.T) {
	for _, outcome := range []wire.Outcome{wire.Outcome_OUTCOME_NODE_FAILURE, wire.Outcome_OUTCOME_CANCELLED, wire.Outcome_OUTCOME_COMPLETED} {
		end := &wire.ShareState{Outcome: outcome, Ran: true, Ended: int64(watchdog.Now())}
		s := &guardedScripts{
			ticket: &wire.PilotTicket{NodeTimeout: int64(time.Hour)}, roll: newRoll("ash[1-3]"), state: end, told: end,
			guards: &guards{nodes: 3, lost: true, said: map[string]map[string]int64{}},
		}
		s.guards.hear("ash1", sweepWord, 0)
		if found := s.findings(); found.Silent != "ash[2-3]" || found.Lingers < int64(time.Hour) {
			t.Errorf("after %v the pilot finds %v", outcome, found)
		}
	}
}

func TestOnlyBeatsThatTheNetworkKeptBackShowACut(t *testing.T) {
	t.Setenv("SLURMD_NODENAME", "ash1")
	for story, test := range map[string]struct {
		// For 8 s the second node's beats, or all, are held up. Its guard stalls too, if it makes none meanwhile.
		all, stalls, cut bool
	}{"a cut": {cut: true}, "a guard that stalls": {stalls: true}, "a pilot that stalls": {all: true}} {
		r := newRoll("ash[1-2]")
		for second := 100; second < 120; second++ {
			held, now, gap := 105 < second && second < 113, core.Time(second)*core.Time(time.Second), beatPeriod
			if second == 113 && test.stalls {
				gap = 8 * time.Second
			}
			if !held {
				r.timeBeat("ash2", gap, now)
			}
			if !held || !test.all {
				r.timeBeat("ash1", beatPeriod, now)
			}
		}
		if cut := r.lastCut(); (cut.node != "") != test.cut {
			t.Errorf("after %s the last cut is %v", story, cut)
		}
	}
}
