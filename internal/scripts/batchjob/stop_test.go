package batchjob

import (
	"testing"

	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/watch"
	"tutti/internal/scripts/watchdog"
)

// endedJob returns the pilot's side of a job that Slurm has ended, though it has yet to signal the first node.
func endedJob(t *testing.T) (s *guardedScripts, events chan func()) {
	t.Setenv("SLURMD_NODENAME", "ash1")
	events = make(chan func(), 4)
	return &guardedScripts{
		ticket: &wire.PilotTicket{Commands: fakeCommand(t, "squeue", "echo 'COMPLETING|N/A|ash[1-2]|None|'")},
		post:   func(event func()) { events <- event }, roll: newRoll("ash[1-2]"), state: &wire.ShareState{},
		guards: &guards{nodes: 2, orders: make(chan string, 4), said: map[string]map[string]int64{}},
	}, events
}

func TestAPilotAwaitsSlurmsOwnSignalOnceAnotherNodeHasHadIt(t *testing.T) {
	s, events := endedJob(t)
	s.guards.hear("ash2", toldWord, 0)
	s.findLoss(true)
	(<-events)()
	if s.findLoss(true) && watchdog.Now() < s.guards.toldAt.Add(toldTime+watch.SlurmsTurn) {
		t.Errorf("it has already stopped its script, since %s", s.loss)
	}
}

func TestTheTasksOfACompletedScriptAreLeftToSlurmIfItHasEndedTheJob(t *testing.T) {
	s, events := endedJob(t)
	s.state.Outcome, s.stopped = wire.Outcome_OUTCOME_COMPLETED, watchdog.Now()
	s.stopTasks()
	for range 2 {
		answered := s.signalled
		if (<-events)(); len(s.guards.orders) > 0 && (answered || watchdog.Now() < s.stopped.Add(watch.SlurmsTurn)) {
			t.Fatalf("the guards were told %q", <-s.guards.orders)
		} else if len(s.guards.orders) > 0 {
			return // Slurm's answer was late.
		}
	}
}
