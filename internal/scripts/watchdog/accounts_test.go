package watchdog

import (
	"errors"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"tutti/internal/contract/wire"
	"tutti/internal/scripts/pmix"
	"tutti/internal/scripts/step"
)

func (r *rig) mark() string { return filepath.Base(r.scripts.handles[r.order.Share].spec.Scratch) }

func TestAWatchdogKeepsItsAddressThroughTheGrace(t *testing.T) {
	r := newRig(t, "trap 'echo $$ >>pids' TERM; echo $$ >>pids; until [ -e end ]; do sleep 0.02; done")
	r.scripts.Start(r.order)
	r.pids(1)
	r.kill()
	r.pids(2)
	listener, err := net.ListenUnix("unix", step.Allocator(r.mark()))
	if err == nil {
		listener.Close()
	}
	if r.alive(r.watchdogPid()) && !errors.Is(err, syscall.EADDRINUSE) {
		t.Error("its address could be taken:", err)
	}
	if !step.Stopping(r.mark()) {
		t.Error("it still takes steps")
	}
	r.write("end", "")
	r.awaitEnd(wire.Outcome_OUTCOME_CANCELLED)
}

func TestAStepReachesARootWatchdogFromARootlessContainer(t *testing.T) {
	r := newRig(t, `cp copy program; chmod +x program
		contain() { unshare --map-root-user --pid --fork --mount-proc "$@"; }
		contain true || { touch unable; exit 0; }
		contain ./program `+layoutWord)
	asNobody(r)
	program, err := os.ReadFile("/proc/self/exe")
	if err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(filepath.Join(r.work, "copy"), program, 0o644); err != nil {
		t.Fatal(err)
	}
	r.order.Setting.Nodes, r.order.Setting.Cpus = "b1", []int32{1}
	r.run(wire.Outcome_OUTCOME_COMPLETED)
	if _, err := os.Stat(filepath.Join(r.work, "unable")); err == nil {
		t.Skip("this machine gives users no namespaces")
	}
}

func TestClearingUpRemovesOnlyWhatTheOwnerCould(t *testing.T) {
	for name, outcome := range map[string]wire.Outcome{
		"by the watchdog": wire.Outcome_OUTCOME_CANCELLED, "by the agent": wire.Outcome_OUTCOME_NODE_FAILURE,
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, "echo $$ >pids; sleep 600")
			owner, _ := strconv.Atoi(asNobody(r).Uid)
			r.scripts.Start(r.order)
			r.pids(1)
			scratch, own, alike := r.scripts.handles[r.order.Share].spec.Scratch, pmix.Folder(r.mark(), "own"), pmix.Folder(r.mark(), "alike")
			// Each folder has a file, and belongs to this user.
			folders := []struct {
				path string
				user int
				kept bool
			}{
				{scratch + "/own", owner, false}, {scratch + "/private", owner - 1, true},
				{own, owner, false}, {own + "/private", owner - 1, true},
				{alike, owner - 1, true}, {alike + "/own", owner, true},
			}
			for _, f := range folders {
				t.Cleanup(func() { _ = os.RemoveAll(strings.TrimSuffix(f.path, "/own")) })
				if err := errors.Join(os.Mkdir(f.path, 0o755), os.WriteFile(f.path+"/file", nil, 0o600), os.Chown(f.path, f.user, 0)); err != nil {
					t.Fatal(err)
				}
			}
			if outcome == wire.Outcome_OUTCOME_CANCELLED {
				r.kill()
			} else {
				r.send(syscall.SIGKILL, r.watchdogPid())
			}
			watchdog := r.watchdogPid()
			r.awaitEnd(outcome)
			r.eventually("the watchdog is gone", func() bool { return !r.alive(watchdog) })
			for _, f := range folders {
				if _, err := os.Stat(f.path + "/file"); (err == nil) != f.kept {
					t.Errorf("the file in %s is kept: %v", f.path, err == nil)
				}
			}
		})
	}
}
