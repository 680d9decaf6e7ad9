package batchjob

import (
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/scripts/watchdog"
)

// leastGap leaves a guard time for its lease between two signals, for each of which it asks Slurm for the tasks.
const leastGap = 50 * time.Millisecond

// A backlog is the signals that the guards have yet to send. They go one by one, since a
// task takes two that come together for one.
type backlog struct {
	numbers []int32
	gap     time.Duration
	// resting is set for a gap after each.
	resting bool
}

func (s *guardedScripts) signalTasks(signal *tuttiv1.Signal) {
	if b := &s.backlog; signal.GetTarget() != tuttiv1.Signal_TARGET_SCRIPT {
		b.numbers = append(b.numbers, signal.GetNumber())
		b.gap = max(leastGap, watchdog.SignalGap(len(b.numbers)))
		s.sendBacklog()
	}
}

func (s *guardedScripts) sendBacklog() {
	b := &s.backlog
	if b.resting || len(b.numbers) == 0 {
		return
	}
	s.guards.order(signalWord, int64(b.numbers[0]))
	b.numbers, b.resting = b.numbers[1:], true
	time.AfterFunc(b.gap, func() {
		s.post(func() {
			b.resting = false
			s.sendBacklog()
		})
	})
}
