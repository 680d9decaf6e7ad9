package watchdog

import (
	"cmp"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"tutti/internal/contract/wire"
)

func TestALauncherThatStallsAsItEmptiesTheOutputSparesALaterAttempts(t *testing.T) {
	r := newRig(t, "echo results")
	r.order.Task.Script.Output = "out"
	r.write("out", "another job's\n")
	first := folder(filepath.Join(t.TempDir(), "first"))
	stalled := r.traced("-e trace=ftruncate -e inject=ftruncate:delay_enter=2s", string(first), launchWord)
	if err := cmp.Or(first.create(r.scripts.newSpec(r.order)), stalled.Start()); err != nil {
		t.Fatal(err)
	}
	defer stalled.Process.Kill() //nolint:errcheck // It has ended, unless the test has failed.
	r.eventually("the launcher is in the call", func() bool { return strings.Contains(r.file("calls"), "ftruncate") })
	r.send(syscall.SIGSTOP, stalled.Process.Pid)
	r.order.Attempt++
	r.run(wire.Outcome_OUTCOME_COMPLETED)
	r.send(syscall.SIGCONT, stalled.Process.Pid)
	_ = stalled.Wait() // With no watchdog, it gets no further than its files.
	if got := r.file("out"); got != "results\n" {
		t.Errorf("the output has %q", got)
	}
}
