package watchdog

import (
	"errors"
	"os/exec"
	"syscall"
	"testing"

	"tutti/internal/contract/knownbug"
	"tutti/internal/contract/wire"
)

// outlivesWatchdog reports whether a daemon with these options of prlimit is left when its share is said to be empty.
func outlivesWatchdog(t *testing.T, limits string) bool {
	if _, err := exec.LookPath("prlimit"); err != nil {
		t.Skip(err)
	}
	r := newRig(t, "prlimit "+limits+" setsid env -i sh -c 'echo $$ >pids; exec sleep 600' & wait")
	r.scripts.Start(r.order)
	daemon := r.pids(1)[0]
	r.send(syscall.SIGKILL, r.watchdogPid())
	r.awaitEnd(wire.Outcome_OUTCOME_NODE_FAILURE)
	if !alive(daemon) {
		return false
	}
	r.send(syscall.SIGKILL, daemon)
	return true
}

func TestADaemonThatSetsItsLimitOnLocksDoesNotOutliveItsWatchdog(t *testing.T) {
	if outlivesWatchdog(t, "--locks=100") {
		t.Error("it is still there")
	}
}

func TestADaemonThatShedsEveryMarkDoesNotOutliveItsWatchdog(t *testing.T) {
	var wrong error
	if outlivesWatchdog(t, "--locks=100 --rttime=100") {
		wrong = errors.New("it is still there")
	}
	knownbug.Expect(t, "a process that sheds every mark outlives a killed watchdog", wrong)
}
