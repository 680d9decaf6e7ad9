package watchdog

import (
	"syscall"
	"testing"
	"time"

	"tutti/internal/contract/wire"
)

func TestAKilledProberIsNoFailureOfTheScripts(t *testing.T) {
	r := newRig(t, "sleep 600")
	r.order.Task.Script.Ready = "echo $PPID >pids; exec sleep 600"
	r.order.Task.Readiness = &wire.Readiness{Limit: int64(time.Hour)}
	r.scripts.Start(r.order)
	if err := syscall.Kill(r.pids(1)[0], syscall.SIGKILL); err != nil {
		t.Fatal(err)
	}
	r.awaitEnd(wire.Outcome_OUTCOME_NODE_FAILURE)
}
