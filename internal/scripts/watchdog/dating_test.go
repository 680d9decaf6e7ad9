package watchdog

import (
	"os"
	"syscall"
	"testing"
	"time"

	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/watch"
)

func TestAnExitDuringAPauseIsNotDatedBeforeItsCause(t *testing.T) {
	r := newRig(t, "echo $$ >pids; until [ -e end ]; do sleep 0.02; done")
	r.scripts.Start(r.order)
	r.await(func(s *wire.ShareState) bool { return s.Ran })
	script, watchdog := r.pids(1)[0], r.watchdogPid()
	r.send(syscall.SIGSTOP, watchdog)
	r.eventually("the watchdog has stopped", func() bool { return stateOf(watchdog) == "T" })
	time.Sleep(watch.StalledFor + time.Second)
	cause := int64(Now())
	if err := os.WriteFile(r.work+"/end", nil, 0o600); err != nil {
		t.Error(err)
	}
	r.eventually("the script has exited", func() bool { return stateOf(script) == "Z" })
	r.send(syscall.SIGCONT, watchdog)
	if end := r.awaitEnd(wire.Outcome_OUTCOME_COMPLETED); end.Stopped < cause {
		t.Errorf("it exited after %d, and ended with %v", cause, end)
	}
}

func TestAKilledWatchdogIsNotDatedAfterItsDeath(t *testing.T) {
	r := newRig(t, "sleep 600")
	r.scripts.Start(r.order)
	r.await(func(s *wire.ShareState) bool { return s.Ran })
	f, watchdog := r.scripts.handles[r.order.Share].folder, r.watchdogPid()
	r.eventually("it has shown a sign of life", func() bool { return f.lastHeartbeat() != 0 })
	r.scripts.Close()
	r.send(syscall.SIGKILL, watchdog)
	r.eventually("the watchdog is dead", func() bool { return !r.alive(watchdog) })
	dead := int64(Now())
	r.open()
	if end := r.awaitEnd(wire.Outcome_OUTCOME_NODE_FAILURE); end.Stopped > dead {
		t.Errorf("it was dead by %d, and ended with %v", dead, end)
	}
}
