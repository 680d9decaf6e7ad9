package watchdog

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"tutti/internal/contract/knownbug"
	"tutti/internal/contract/wire"
)

// shedAll are the options of prlimit that take both tags off.
const shedAll = "--locks=100 --rttime=100"

// startDaemon starts a script that makes a daemon, with these options of prlimit, once it is told to.
func startDaemon(t *testing.T, limits string, above cgroup) *rig {
	if _, err := exec.LookPath("prlimit"); err != nil {
		t.Skip(err)
	}
	r := newRig(t, awaitsEnd+"; prlimit "+limits+" setsid env -i sh -c 'echo $$ >pids; until [ -e fork ]; do sleep 0.01; done; sleep 600 & echo $! >>pids; wait' & wait")
	r.scripts.takeCgroup(above)
	r.scripts.Start(r.order)
	r.await(func(s *wire.ShareState) bool { return s.Ran })
	return r
}

// outlivesWatchdog reports whether the daemon, or a child that it makes while its watchdog cannot look, is left when its share is said to be empty.
func (r *rig) outlivesWatchdog() (left bool) {
	r.send(syscall.SIGSTOP, r.watchdogPid())
	r.write("end", "")
	r.write("fork", "")
	var made []stat
	for _, pid := range r.pids(2) {
		p, err := statOf(pid)
		if err != nil {
			r.Fatal(err)
		}
		made = append(made, p)
	}
	r.send(syscall.SIGKILL, r.watchdogPid())
	r.awaitEnd(wire.Outcome_OUTCOME_NODE_FAILURE)
	for _, p := range made {
		// On a crowded machine a stranger may have the id by now.
		if now, err := statOf(p.pid); err == nil && now.start == p.start && !now.dead() {
			left = true
			p.signal(syscall.SIGKILL)
		}
	}
	return left
}

func TestADaemonThatSetsItsLimitOnLocksDoesNotOutliveItsWatchdog(t *testing.T) {
	if startDaemon(t, "--locks=100", "").outlivesWatchdog() {
		t.Error("it is still there")
	}
}

func TestADaemonThatShedsEveryMarkDoesNotOutliveItsWatchdog(t *testing.T) {
	r := startDaemon(t, shedAll, "")
	r.write("end", "")
	daemon, err := statOf(r.pids(1)[0])
	if err != nil {
		t.Fatal(err)
	}
	r.eventually("the daemon is listed", func() bool { return r.scripts.handles[r.order.Share].folder.untagged()[daemon.identity()] })
	if r.outlivesWatchdog() {
		t.Error("it is still there")
	}
}

func TestNoDaemonOutlivesItsWatchdogInAControlGroup(t *testing.T) {
	if startDaemon(t, shedAll, ownCgroup(t)).outlivesWatchdog() {
		t.Error("it is still there")
	}
}

func TestNothingOutlivesTheLossOfBothItsRecordAndItsWatchdog(t *testing.T) {
	for by, shed := range map[string]string{"tag": "", "cgroup": "prlimit " + shedAll} {
		t.Run(by, func(t *testing.T) {
			r := newRig(t, shed+" sh -c 'echo $$ >>pids; exec sleep 600' & wait")
			var above cgroup
			if by == "cgroup" {
				above = ownCgroup(t)
			}
			// Another agent on the machine shares the group, and is down meanwhile.
			neighbour := &rig{T: t, dir: t.TempDir(), work: r.work, order: r.order}
			neighbour.open()
			defer func() {
				if err := StopAll(neighbour.dir); err != nil {
					t.Error(err)
				}
			}()
			for i, agent := range []*rig{r, neighbour} {
				agent.scripts.takeCgroup(above)
				agent.scripts.Start(r.order)
				agent.await(func(s *wire.ShareState) bool { return s.Ran })
				r.pids(i + 1)
				agent.scripts.Close()
			}
			children, watchdog := r.pids(2), r.watchdogPid()
			r.send(syscall.SIGKILL, watchdog)
			r.eventually("the watchdog is dead", func() bool { return !r.alive(watchdog) })
			if err := os.RemoveAll(r.dir); err != nil {
				t.Fatal(err)
			}
			r.open()
			r.scripts.takeCgroup(above)
			if r.wantGone(children[:1]); !r.alive(children[1]) {
				t.Error("another agent's script was killed")
			}
		})
	}
}

// What a script starts by ssh looks just like this.
func TestAProcessOfTheOwnersThatTheScriptDidNotMakeIsSpared(t *testing.T) {
	r := newRig(t, "sleep 600")
	r.scripts.Start(r.order)
	r.await(func(s *wire.ShareState) bool { return s.Ran })
	login := exec.CommandContext(t.Context(), "sleep", "600")
	if err := login.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = login.Wait() })
	r.send(syscall.SIGKILL, r.watchdogPid())
	if r.awaitEnd(wire.Outcome_OUTCOME_NODE_FAILURE); !r.alive(login.Process.Pid) {
		t.Error("it was killed")
	}
}

func TestADaemonThatHasJustResetItsLimitsDoesNotOutliveItsWatchdog(t *testing.T) {
	if startDaemon(t, shedAll, "").outlivesWatchdog() {
		t.Error("it is still there")
	}
}

func TestAMachineIsUnfitWhileADaemonThatHasJustShedEveryMarkMayBeLeft(t *testing.T) {
	r := startDaemon(t, shedAll+` sh -c 'echo 0xff >/proc/self/coredump_filter; exec "$@"' sh`, "")
	r.send(syscall.SIGSTOP, r.watchdogPid())
	r.write("end", "")
	daemon := r.pids(1)[0]
	r.send(syscall.SIGKILL, r.watchdogPid())
	end := r.await(func(s *wire.ShareState) bool { return s.Phase == wire.ShareState_PHASE_ENDED })
	named := func() bool { return strings.Contains(fmt.Sprint(r.scripts.checkEmpty()), "may be left") }
	r.scripts.Close()
	r.open()
	if !r.alive(daemon) || !strings.Contains(end.Unfit, "may be left") || !named() {
		t.Errorf("the end is %v, and the next agent finds %v", end, r.scripts.checkEmpty())
	}
	t.Run("it is stopped", func(t *testing.T) {
		var wrong error
		if r.alive(daemon) {
			wrong = errors.New("its job may run again, and it is still there")
		}
		knownbug.Expect(t, "E6: a daemon that sheds every mark", wrong)
	})
	r.send(syscall.SIGKILL, daemon)
	r.eventually("the machine is fit again", func() bool { return !named() })
}

func TestAStrangersDaemonLeavesAMachineFit(t *testing.T) {
	r := newRig(t, "sleep 600")
	r.scripts.takeCgroup("")
	r.scripts.Start(r.order)
	r.await(func(s *wire.ShareState) bool { return s.Ran })
	stranger := exec.CommandContext(t.Context(), "setsid", "--fork", "sh", "-c", "echo $$ >pids; exec sleep 60")
	stranger.Dir = r.work
	if err := stranger.Run(); err != nil {
		t.Skip(err)
	}
	daemon := r.pids(1)[0]
	defer r.send(syscall.SIGKILL, daemon)
	r.send(syscall.SIGKILL, r.watchdogPid())
	// Another test's daemon may be suspected.
	end := r.await(func(s *wire.ShareState) bool { return s.Phase == wire.ShareState_PHASE_ENDED })
	if strings.Contains(end.Unfit, fmt.Sprint(" ", daemon)) {
		t.Errorf("process %d is suspected: %s", daemon, end.Unfit)
	}
}
