package watchdog

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"tutti/internal/contract/wire"
	"tutti/internal/scripts/step"
)

func TestARestartedAgentLendsTheWatchdogsProgram(t *testing.T) {
	r := newRig(t, "sleep 600")
	r.scripts.Start(r.order)
	r.await(func(s *wire.ShareState) bool { return s.Phase == wire.ShareState_PHASE_RUNNING })
	mark, me := filepath.Base(r.scripts.handles[r.order.Share].spec.Scratch), uint32(os.Getuid())
	r.scripts.Close()
	r.open()

	program, err := step.Borrow(mark, me)
	for began := time.Now(); err != nil; program, err = step.Borrow(mark, me) {
		if time.Since(began) > patience {
			t.Fatal(err)
		}
		time.Sleep(10 * time.Millisecond)
	}
	defer program.Close()
	lent, _ := program.Stat()
	if own, err := os.Stat("/proc/self/exe"); err != nil || !os.SameFile(lent, own) {
		t.Errorf("it lent %v, and the watchdog runs %v: %v", lent, own, err)
	}
	if _, err := step.Borrow(mark, me+1); err == nil {
		t.Error("a program was taken from a user who is not the watchdog's")
	}
}
