package watchdog

import (
	"crypto/tls"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scripts/step"
)

// hop hands over to a child in a new session as fast as it can, and adds to the file "hops" each time.
// All its processes share a lock on that file. It gives up when the file goes, as the test ends.
const hop = `use POSIX; use Fcntl ':flock';
$SIG{TERM} = 'IGNORE';
open my $hops, '>>', 'hops' or die; flock $hops, LOCK_SH;
while (-e 'hops') { syswrite $hops, '.'; _exit 0 if fork; setsid }
`

// newHoppingRig returns a rig whose script starts processes that keep forking, with no environment.
func newHoppingRig(t *testing.T, rest string) *rig {
	if _, err := exec.LookPath("perl"); err != nil {
		t.Skip(err)
	}
	r := newRig(t, "env -i perl hop.pl\n"+rest)
	r.write("hop.pl", hop)
	return r
}

func (r *rig) write(name, text string) {
	r.Helper()
	if err := os.WriteFile(filepath.Join(r.work, name), []byte(text), 0o644); err != nil {
		r.Fatal(err)
	}
}

func (r *rig) awaitHops(more int) {
	r.Helper()
	want := len(r.file("hops")) + more
	r.eventually("the script's processes have forked", func() bool { return len(r.file("hops")) >= want })
}

func (r *rig) wantNoHopper() {
	r.Helper()
	hops, err := os.Open(filepath.Join(r.work, "hops"))
	if err != nil {
		r.Fatal(err)
	}
	defer hops.Close()
	if err := syscall.Flock(int(hops.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		r.Error("a process outlived its script:", err)
	}
}

func TestAProcessThatKeepsForkingIsKilled(t *testing.T) {
	r := newHoppingRig(t, "sleep 100")
	r.scripts.Start(r.order)
	r.awaitHops(10)
	r.kill()
	r.awaitEnd(wire.Outcome_OUTCOME_CANCELLED)
	r.wantNoHopper()
}

func TestAProcessThatKeepsForkingDoesNotOutliveItsWatchdog(t *testing.T) {
	for _, user := range []string{"the agent's user", "another user"} {
		t.Run(user, func(t *testing.T) {
			r := newHoppingRig(t, "sleep 100")
			if user == "another user" {
				asNobody(r)
			}
			r.scripts.Start(r.order)
			r.awaitHops(10)
			r.send(syscall.SIGKILL, r.watchdogPid())
			r.awaitEnd(wire.Outcome_OUTCOME_NODE_FAILURE)
			r.wantNoHopper()
		})
	}
}

func TestATaskThatKeepsForkingIsKilledWithItsStep(t *testing.T) {
	r := newHoppingRig(t, "")
	link := r.launch(r.standBy(), "/usr/bin/env", "-i", "perl", "hop.pl")
	for news := (&wire.FromTasks{}); !news.GetDone(); {
		if err := link.Receive(news); err != nil {
			t.Fatal(err)
		}
	}
	r.wantNoHopper()
}

func TestAShutdownNeverTellsAStepsCallerThatItsTasksAreDone(t *testing.T) {
	r := newRig(t, "")
	link := r.launch(r.standBy(), "/bin/sh", "-c", `trap 'exit 0' TERM; printf '%s\n' $PPID $$ >pids; while :; do sleep 0.01; done`)
	pids, watchdog := r.pids(2), r.watchdogPid()
	r.send(syscall.SIGSTOP, watchdog)
	r.send(syscall.SIGTERM, append(pids, watchdog)...)
	r.eventually("the task has exited", func() bool { return !r.alive(pids[1]) })
	time.Sleep(100 * time.Millisecond) // The watchdog is the last to be scheduled.
	r.send(syscall.SIGCONT, watchdog)
	for news := (&wire.FromTasks{}); link.Receive(news) == nil; {
		if news.GetDone() {
			t.Fatal("the caller was told that the tasks are done")
		}
	}
	r.awaitEnd(wire.Outcome_OUTCOME_NODE_FAILURE)
}

// launch starts one task behind an endpoint, in the rig's working folder.
func (r *rig) launch(endpoint *wire.Endpoint, args ...string) *step.Link {
	config, err := step.Lock(endpoint.Key)
	if err != nil {
		r.Fatal(err)
	}
	conn, err := tls.Dial("tcp", endpoint.Address, config)
	if err == nil {
		r.Cleanup(func() { conn.Close() })
		err = conn.SetDeadline(time.Now().Add(patience))
	}
	if err != nil {
		r.Fatal(err)
	}
	link := step.NewLink(conn, conn)
	link.Send(&wire.Errand{Body: &wire.Errand_Tasks{Tasks: 1}})
	link.Send(&wire.ToTasks{Body: &wire.ToTasks_Launch{Launch: &wire.Launch{
		Tasks: []*wire.Launch_Member{{}}, Args: []byte(strings.Join(args, "\x00") + "\x00"), Dir: []byte(r.work),
	}}})
	return link
}

func (r *rig) send(sig syscall.Signal, pids ...int) {
	for _, pid := range pids {
		if pid <= 0 {
			r.Fatal("there is no process to signal")
		}
		_ = syscall.Kill(pid, sig) // An earlier signal may have ended it.
	}
}

func TestAShutdownIsANodeFailure(t *testing.T) {
	for name, trap := range map[string]string{"plain": "", "tidy": "trap 'exit 0' TERM\n"} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, trap+"sleep 100 & printf '%s\\n' $! $$ >pids\nwait")
			for try := range 10 {
				r.order.Share, r.state = uint64(try+1), &wire.ShareState{}
				r.write("pids", "")
				r.scripts.Start(r.order)
				pids, watchdog := r.pids(2), r.watchdogPid()
				// As systemd ends what is left. The watchdog wakes last, to find its script gone.
				r.send(syscall.SIGSTOP, watchdog)
				r.eventually("the watchdog has stopped", func() bool { return stateOf(watchdog) == "T" })
				r.send(syscall.SIGSTOP, pids...)
				r.send(syscall.SIGTERM, append(pids, watchdog)...)
				r.send(syscall.SIGCONT, pids...)
				r.eventually("the script has exited", func() bool { return !r.alive(pids[1]) })
				r.send(syscall.SIGCONT, watchdog)
				r.awaitEnd(wire.Outcome_OUTCOME_NODE_FAILURE)
			}
		})
	}
}

func TestTheServiceManagerCanStopScriptsBeforeAShutdown(t *testing.T) {
	r := newRig(t, "trap 'exit 0' TERM\n"+family+"wait")
	r.scripts.Start(r.order)
	pids := r.pids(4)
	r.scripts.Close()
	if said, err := step.Self("watchdog", stopWord, r.dir).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	r.wantGone(pids)
	r.open()
	if end := r.awaitEnd(wire.Outcome_OUTCOME_NODE_FAILURE); end.Detail != jobspec.StoppedWithAgent {
		t.Errorf("got %v", end)
	}
}

func stateOf(pid int) string {
	p, _ := statOf(pid) // One that is gone has no state.
	return p.state
}
