package watchdog

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/knownbug"
	"tutti/internal/contract/wire"
)

// A machine that wakes runs its processes in any order. Here the watchdog's turn comes last.
func TestAScriptDoesNothingPastItsFenceWhenItsMachineWakes(t *testing.T) {
	r := newRig(t, ticking)
	r.order.Fence = int64(Now().Add(time.Hour))
	r.scripts.Start(r.order)
	pids := r.pids(2)
	r.await(func(s *wire.ShareState) bool { return s.Ran })
	watchdog := r.watchdogPid()
	r.send(syscall.SIGSTOP, watchdog)
	defer r.send(syscall.SIGCONT, watchdog)
	r.eventually("the watchdog has stopped", func() bool { return stateOf(watchdog) == "T" })
	for _, pid := range pids {
		r.send(syscall.SIGSTOP, pid)
		r.eventually("the script has stopped", func() bool { return stateOf(pid) == "T" })
	}
	// This brings the fence forward to now, as the start of a next attempt does.
	r.scripts.Kill(&wire.KillShare{Share: r.order.Share, Outcome: wire.Outcome_OUTCOME_NODE_FAILURE, AtOnce: true})
	before := r.ticks()
	for _, pid := range pids {
		r.send(syscall.SIGCONT, pid)
	}
	var wrong error
	for end := Now().Add(12 * core.KillGrace); wrong == nil && Now() < end; time.Sleep(killRetry) {
		if r.ticks() > before {
			wrong = errors.New("it went on writing")
		}
	}
	knownbug.Expect(t, "a machine that wakes past its fence runs the old attempt for a moment", wrong)
}
