package watchdog

import (
	"cmp"
	"os"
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
	stalled.ExtraFiles = r.withOpenGate(nil)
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

func TestALauncherThatStallsAndCanLeaveNoNoticeSendsALaterAttemptsOutputElsewhere(t *testing.T) {
	r := newRig(t, "echo results")
	r.order.Task.Script.Output = "out"
	r.write("out", "another job's\n")
	info, err := os.Stat(filepath.Join(r.work, "out"))
	if err != nil {
		t.Fatal(err)
	}
	// Root can write in any folder, so the notice's name is taken while the launcher tries it.
	notice := noticeFor(r.order, filepath.Join(r.work, "out"), info)
	first := folder(filepath.Join(t.TempDir(), "first"))
	stalled := r.traced("-e trace=ftruncate,fcntl -e inject=ftruncate:delay_enter=2s -e inject=fcntl:error=ENOLCK -P "+filepath.Join(r.work, "out"), string(first), launchWord)
	stalled.ExtraFiles = r.withOpenGate(nil)
	if err := cmp.Or(os.Mkdir(notice, 0o700), first.create(r.scripts.newSpec(r.order)), stalled.Start()); err != nil {
		t.Fatal(err)
	}
	defer stalled.Process.Kill() //nolint:errcheck // It has ended, unless the test has failed.
	r.eventually("the launcher is in the call", func() bool { return strings.Contains(r.file("calls"), "ftruncate") })
	r.send(syscall.SIGSTOP, stalled.Process.Pid)
	if err := os.Remove(notice); err != nil {
		t.Fatal(err)
	}
	r.order.Attempt++
	end := r.run(wire.Outcome_OUTCOME_COMPLETED)
	if got := r.file("out"); !strings.Contains(got, end.Output) {
		t.Errorf("the output is in %s, and the file that was asked for has %q", end.Output, got)
	}
	r.send(syscall.SIGCONT, stalled.Process.Pid)
	_ = stalled.Wait() // With no watchdog, it gets no further than its files.
	if got := r.file(filepath.Base(end.Output)); got != "results\n" {
		t.Errorf("the output has %q", got)
	}
}
