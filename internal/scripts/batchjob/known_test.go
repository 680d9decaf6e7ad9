package batchjob

import (
	"errors"
	"testing"

	"tutti/internal/contract/knownbug"
	"tutti/internal/contract/wire"
	"tutti/internal/scripts/watchdog"
)

func TestKnownAnExitAtSlurmsSignalCompletesWhileTheControllerStaysAway(t *testing.T) {
	t.Setenv("SLURMD_NODENAME", "ash1")
	events := make(chan func())
	s := &guardedScripts{
		ticket: &wire.PilotTicket{Commands: fakeCommand(t, "squeue", "exit 1")}, post: func(f func()) { events <- f },
		guards: &guards{toldAt: 1}, roll: newRoll("ash1"), inquest: inquest{stopped: 2, asking: true}, allowed: watchdog.Now(),
		state: &wire.ShareState{Outcome: wire.Outcome_OUTCOME_COMPLETED, Ran: true, Stopped: 2},
	}
	// This is the last question, with slowAnswer used up.
	for s.askAboutExit(true, watchdog.Now()); s.asking; {
		(<-events)()
	}
	s.correct(s.state)
	var wrong error
	if s.state.Outcome == wire.Outcome_OUTCOME_COMPLETED && !s.inDoubt(s.state) && s.findings().Basis != wire.Basis_BASIS_TWO_READINGS {
		wrong = errors.New("its tasks were signalled, Slurm never said why, and it has completed beyond doubt")
	}
	knownbug.Expect(t, "5007", wrong)
}
