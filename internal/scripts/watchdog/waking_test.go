package watchdog

import (
	"syscall"
	"testing"
	"time"

	"tutti/internal/contract/wire"
)

// A machine that wakes runs its processes in any order. Here the watchdog's turn comes last.
func TestAScriptThatWakesPastItsFenceRunsOnlyUntilItsWatchdogDoes(t *testing.T) {
	r := newRig(t, ticking)
	r.order.Fence = int64(Now().Add(time.Hour))
	r.scripts.Start(r.order)
	pids := r.pids(2)
	r.await(func(s *wire.ShareState) bool { return s.Ran })
	watchdog := r.watchdogPid()
	r.send(syscall.SIGSTOP, watchdog)
	defer func() { _ = syscall.Kill(watchdog, syscall.SIGCONT) }() // It may have gone.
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
	r.eventually("the script writes", func() bool { return r.ticks() > before })
	r.send(syscall.SIGCONT, watchdog)
	time.Sleep(time.Second)
	before = r.ticks()
	time.Sleep(time.Second)
	if r.ticks() > before {
		t.Error("it went on writing for over a second")
	}
}
