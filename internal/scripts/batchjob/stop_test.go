package batchjob

import (
	"testing"

	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/pilot"
	"tutti/internal/scripts/watchdog"
)

// endedJob returns the pilot's side of a job that Slurm has ended, though it has yet to signal the first node.
func endedJob(t *testing.T, reason string) (s *guardedScripts, events chan func()) {
	t.Setenv("SLURMD_NODENAME", "ash1")
	events = make(chan func(), 4)
	return &guardedScripts{
		ticket: &wire.PilotTicket{Commands: fakeCommand(t, "squeue", "echo 'COMPLETING|N/A|ash[1-2]|"+reason+"|'")},
		post:   func(event func()) { events <- event }, roll: newRoll("ash[1-2]"), state: &wire.ShareState{},
		guards: &guards{nodes: 2, orders: make(chan string, 4), said: map[string]map[string]int64{}},
	}, events
}

func TestAPilotAwaitsSlurmsOwnSignalOnceAnotherNodeHasHadIt(t *testing.T) {
	for _, reason := range []string{"None", "NodeDown"} {
		s, events := endedJob(t, reason)
		s.guards.hear("ash2", toldWord, 0)
		s.findLoss(true)
		(<-events)()
		if s.findLoss(true) && watchdog.Now() < s.guards.toldAt.Add(toldTime+pilot.SlurmsTurn) {
			t.Errorf("with the reason %s it has already stopped its script, since %s", reason, s.loss)
		}
	}
}

func TestTheTasksOfACompletedScriptAreLeftToSlurmIfItHasEndedTheJob(t *testing.T) {
	s, events := endedJob(t, "None")
	s.state.Outcome, s.stopped = wire.Outcome_OUTCOME_COMPLETED, watchdog.Now()
	s.stopTasks()
	for range 2 {
		answered := s.signalled
		if (<-events)(); len(s.guards.orders) > 0 && (answered || watchdog.Now() < s.stopped.Add(pilot.SlurmsTurn)) {
			t.Fatalf("the guards were told %q", <-s.guards.orders)
		} else if len(s.guards.orders) > 0 {
			return // Slurm's answer was late.
		}
	}
}
