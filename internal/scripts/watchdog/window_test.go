package watchdog

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
)

// leased holds up every open of a file that would wait, until it is released or the kernel loses patience.
// A launcher's own look at its interpreter does not wait, so only exec does.
func leased(t *testing.T, path string) (release func()) {
	var file *os.File
	for deadline := time.Now().Add(patience); file == nil; time.Sleep(killRetry) {
		opened, err := os.Open(path)
		if err == nil {
			if _, err = unix.FcntlInt(opened.Fd(), unix.F_SETLEASE, unix.F_WRLCK); err == nil {
				file = opened
				break
			}
			opened.Close()
		}
		if !errors.Is(err, syscall.EAGAIN) || time.Now().After(deadline) { // Another test's child may have it open for a moment.
			t.Skip("no lease on a file:", err)
		}
	}
	release = func() { _, _ = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_UNLCK) }
	t.Cleanup(func() { file.Close() })
	return release
}

// withSlowInterpreter gives the rig's script an interpreter whose exec waits.
func withSlowInterpreter(t *testing.T) (_ *rig, release func()) {
	r := newRig(t, "")
	shell, err := os.ReadFile("/bin/sh")
	path := filepath.Join(r.work, "sh")
	if err != nil || os.WriteFile(path, shell, 0o755) != nil {
		t.Fatal("cannot copy the shell")
	}
	r.order.Task.Script.Text = "#!" + path + "\necho >began"
	return r, leased(t, path)
}

// awaitExec returns once the launcher waits for its interpreter, or has ended.
func (r *rig) awaitExec() {
	r.eventually("the launcher execs", func() bool {
		var interpreter syscall.Stat_t
		locks, _ := os.ReadFile("/proc/locks")
		return syscall.Stat(filepath.Join(r.work, "sh"), &interpreter) == nil && waitsFor(string(locks), interpreter.Ino) || Now() > core.Time(r.order.Window.Closes)
	})
}

func TestAScriptWhoseInterpreterIsSlowToOpenNeverBeginsAfterItsWindow(t *testing.T) {
	for name, paused := range map[string]bool{"as it is": false, "though its watchdog is paused": true} {
		t.Run(name, func(t *testing.T) {
			r, release := withSlowInterpreter(t)
			closes := Now().Add(3 * time.Second)
			r.order.Window.Closes = int64(closes)
			r.scripts.Start(r.order)
			r.awaitExec()
			signal := func(s syscall.Signal) {
				if pid := r.watchdogPid(); paused && pid != 0 {
					_ = syscall.Kill(pid, s)
				}
			}
			signal(syscall.SIGSTOP)
			r.eventually("its window has closed", func() bool { return Now() > closes.Add(time.Second) })
			release()
			r.eventually("it could have begun", func() bool { return Now() > closes.Add(2*time.Second) })
			signal(syscall.SIGCONT)
			if end := r.awaitEnd(wire.Outcome_OUTCOME_NOT_STARTED); end.Ran || !end.Misfired || r.file("began") != "" {
				t.Errorf("got %v", end)
			}
		})
	}
}

func TestAStartIsDatedByItsExec(t *testing.T) {
	r, release := withSlowInterpreter(t)
	r.scripts.Start(r.order)
	r.awaitExec()
	released := Now()
	release()
	if end := r.awaitEnd(wire.Outcome_OUTCOME_COMPLETED); core.Time(end.Started) < released {
		t.Errorf("its start is dated %v too early", released.Sub(core.Time(end.Started)))
	}
}

// withProfile runs the test again, in a process that sees another /etc/profile. It reports whether this is that process.
func withProfile(t *testing.T, text string) bool {
	const variable = "TUTTI_TEST_PROFILE"
	if path := os.Getenv(variable); path != "" {
		if err := syscall.Mount(path, "/etc/profile", "", syscall.MS_BIND, ""); err != nil {
			t.Skip("cannot replace the profile:", err)
		}
		return true
	}
	t.Parallel()
	profile, _ := install(t, text)
	cmd := exec.Command("/proc/self/exe", "-test.run=^"+t.Name()+"$")
	cmd.Env, cmd.SysProcAttr = append(os.Environ(), variable+"="+profile.Path), &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS}
	if said, err := cmd.CombinedOutput(); errors.Is(err, syscall.EPERM) {
		t.Skip("this needs root")
	} else if err != nil {
		t.Errorf("%v: %s", err, said)
	}
	return false
}

func TestAPieceWhoseProfileOutlastsItsWindowNeverBegins(t *testing.T) {
	if !withProfile(t, "sleep 6") {
		return
	}
	r := newRig(t, "echo >began")
	r.order.Task.Sizes = []int32{1, 1}
	r.order.Task.Script.Login, r.order.Lease, r.order.Window.Closes = true, int64(core.LeaseStep), int64(Now().Add(3*time.Second))
	if end := r.run(wire.Outcome_OUTCOME_NOT_STARTED); end.Ran || r.file("began") != "" {
		t.Errorf("got %v", end)
	}
}

func TestAJobOfOnePieceMayHaveASlowProfileThoughTheParentPlansIt(t *testing.T) {
	if !withProfile(t, "sleep 11") {
		return
	}
	r := newRig(t, "true")
	r.order.Task.Script.Login, r.order.Lease, r.order.Window.Closes = true, int64(time.Hour), int64(Now().Add(10*time.Second))
	r.run(wire.Outcome_OUTCOME_COMPLETED)
}

func TestAProgramThatIsSlowToOpenKeepsToItsTimes(t *testing.T) {
	for want, c := range map[string]struct{ startIn, limit time.Duration }{
		"killed at its limit": {time.Hour, time.Second},
		"too l":               {2 * time.Second, time.Hour}, // It is too late, or takes too long.
	} {
		t.Run(want, func(t *testing.T) {
			program, work := install(t, "#!/bin/sh\ntouch $WORK/ran")
			leased(t, program.Path)
			got := RunProgramBy(Now().Add(c.startIn), t.TempDir(), site.Program{Path: program.Path, Limit: c.limit}, unlogged, nil)
			if !strings.Contains(got, want) || folder(work).has("ran") {
				t.Errorf("it gave %q", got)
			}
		})
	}
}

// waitsFor reports whether /proc/locks lists a process that waits for the lease on a file.
func waitsFor(locks string, inode uint64) bool {
	_, after, _ := strings.Cut(locks, ":"+strconv.FormatUint(inode, 10)+" 0 EOF\n")
	next, _, _ := strings.Cut(after, "\n")
	return strings.Contains(next, "->")
}

func TestAPiecesSlowProfileRunsBeforeItsWindowOpens(t *testing.T) {
	if !withProfile(t, "sleep 5") {
		return
	}
	r := newRig(t, "true")
	opens := Now().Add(8 * time.Second)
	r.order.Task.Script.Login, r.order.Lease, r.order.Task.Sizes = true, int64(core.LeaseStep), []int32{1, 1}
	r.order.Window = &wire.Window{Opens: int64(opens), Closes: int64(opens.Add(core.StartDeadline))}
	if end := r.run(wire.Outcome_OUTCOME_COMPLETED); core.Time(end.Started) < opens {
		t.Errorf("it started %v early", opens.Sub(core.Time(end.Started)))
	}
}
