package watchdog

import (
	"bufio"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"tutti/internal/contract/wire"
)

// treeWord makes the test program a subreaper above a command, which it freezes, thaws and kills on request.
const treeWord = "tree"

// stray asks for a SIGCONT that the tree knows nothing of.
const stray = "stray"

func keepTree(group cgroup, args []string) error {
	if group != "" {
		args = append([]string{"sh", "-c", `mkdir "$0" && echo 0 >"$0/cgroup.procs" && exec "$@"`, string(group)}, args...)
	}
	cmd := exec.Command(args[0], args[1:]...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if err := errors.Join(becomeSubreaper(), cmd.Start()); err != nil {
		return err
	}
	exits := make(chan exit, 1<<20)
	go reapAll(exits)
	processes := tree{cgroup: group}
	for requests := bufio.NewScanner(os.Stdin); requests.Scan(); fmt.Println("done") {
		if requests.Text() == "thaw" {
			processes.thaw()
			continue
		}
		if requests.Text() == stray {
			processes.signal(syscall.SIGCONT)
			continue
		}
		for !processes.freeze() {
			time.Sleep(killRetry)
		}
	}
	for {
		select {
		case _, more := <-exits:
			if !more {
				group.remove()
				return nil
			}
		case <-time.After(killRetry):
			processes.kill()
		}
	}
}

// ownCgroup makes a control group for one test, below the test program's.
func ownCgroup(t *testing.T) cgroup {
	group := cgroupOf(os.Getpid()).child("tutti-test-" + rand.Text())
	if err := os.Mkdir(string(group), 0o755); err != nil {
		t.Skip("this needs the right to make a control group:", err)
	}
	t.Cleanup(group.remove)
	if _, err := os.Stat(group.file("cgroup.kill")); err != nil {
		t.Skip("this needs Linux 5.14:", err)
	}
	return group
}

func TestFrozenProcessesDoNothingUntilTheyAreThawedOrKilled(t *testing.T) {
	for _, how := range []string{"signals", "cgroup"} {
		t.Run(how, func(t *testing.T) {
			r := newHoppingRig(t, "")
			var group cgroup
			if how == "cgroup" {
				group = ownCgroup(t).child("script")
			}
			keeper := exec.Command("/proc/self/exe", treeWord, string(group), "sh", "-c", "perl hop.pl; perl hop.pl; sleep 100")
			keeper.Dir, keeper.Stderr = r.work, os.Stderr
			requests, inErr := keeper.StdinPipe()
			answers, outErr := keeper.StdoutPipe()
			if err := errors.Join(inErr, outErr, keeper.Start()); err != nil {
				t.Fatal(err)
			}
			ask := func(request string) {
				fmt.Fprintln(requests, request)
				if _, err := io.ReadFull(answers, make([]byte, len("done\n"))); err != nil {
					t.Fatal(err)
				}
			}
			for _, wake := range []string{"thaw", "thaw", "thaw", stray, stray} {
				if wake == stray && group != "" {
					break // SIGCONT does not wake a frozen group.
				}
				ask(wake)
				r.awaitHops(20)
				ask("freeze")
				before := len(r.file("hops"))
				time.Sleep(100 * time.Millisecond)
				if after := len(r.file("hops")); after != before {
					t.Errorf("frozen processes forked %d times", after-before)
				}
			}
			if err := errors.Join(requests.Close(), keeper.Wait()); err != nil {
				t.Fatal(err)
			}
			r.wantNoHopper()
		})
	}
}

// delegatedWord makes the test program print the control group that it would use.
const delegatedWord = "delegated"

func TestOnlyADelegatedCgroupIsUsed(t *testing.T) {
	for _, mark := range []string{"", "0", "1"} {
		above := ownCgroup(t)
		if err := unix.Setxattr(string(above), "user.delegate", []byte(mark), 0); err != nil {
			t.Skip(err)
		}
		dir, err := os.Open(string(above))
		if err != nil {
			t.Fatal(err)
		}
		defer dir.Close()
		agent := exec.Command("/proc/self/exe", delegatedWord)
		agent.SysProcAttr = &syscall.SysProcAttr{UseCgroupFD: true, CgroupFD: int(dir.Fd())}
		got, err := agent.Output()
		if want := map[string]cgroup{"1": above}[mark]; err != nil || cgroup(got) != want {
			t.Errorf("with the mark %q it would use %q (%v), want %q", mark, got, err, want)
		}
	}
}

func TestAScriptsCgroupGoesWithAllThatIsInIt(t *testing.T) {
	for name, outcome := range map[string]wire.Outcome{
		"cancelled": wire.Outcome_OUTCOME_CANCELLED, "watchdog killed": wire.Outcome_OUTCOME_NODE_FAILURE,
	} {
		t.Run(name, func(t *testing.T) {
			// Without its tag, only the group can find the process once the watchdog is dead.
			r := newHoppingRig(t, "")
			r.order.Task.Script.Text = "#!/bin/bash\nulimit -x 100; env -i perl hop.pl; echo $$ >pids; sleep 100"
			r.scripts.cgroup = ownCgroup(t)
			r.scripts.Start(r.order)
			group := cgroup(r.scripts.handles[r.order.Share].spec.Cgroup)
			if script := r.pids(1)[0]; cgroupOf(script) != group {
				t.Errorf("the script is in %s, want %s", cgroupOf(script), group)
			}
			r.awaitHops(10)
			if outcome == wire.Outcome_OUTCOME_CANCELLED {
				r.kill()
			} else {
				r.send(syscall.SIGKILL, r.watchdogPid())
			}
			r.awaitEnd(outcome)
			r.wantNoHopper()
			if _, err := os.Stat(string(group)); !errors.Is(err, fs.ErrNotExist) {
				t.Error("the group is left behind:", err)
			}
		})
	}
}

// starvedWord makes the test program try twice to kill its children, a while apart, and print how many reads that took.
const starvedWord = "starved"

func killStarved() error {
	var processes tree
	for _, wait := range []time.Duration{0, 1200 * time.Millisecond} {
		if err := exec.Command("sleep", "100").Start(); err != nil {
			return err
		}
		time.Sleep(wait)
		processes.kill()
	}
	self, err := procfs.Self()
	if err != nil {
		return err
	}
	used, err := self.IO()
	fmt.Print(used.SyscR)
	return err
}

func TestAKillThatIsStarvedDoesNotReadEveryProcessOfTheMachine(t *testing.T) {
	const others = 400
	t.Parallel()
	for _, name := range []string{"/proc/thread-self/children", "/proc/self/io"} {
		if _, err := os.Stat(name); err != nil {
			t.Skip(err)
		}
	}
	for range others {
		other := exec.CommandContext(t.Context(), "sleep", "100")
		if err := other.Start(); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = other.Wait() })
	}
	said, err := exec.Command("/proc/self/exe", starvedWord).Output()
	if reads, _ := strconv.Atoi(string(said)); err != nil || reads >= others {
		t.Errorf("it made %s reads: %v", said, err)
	}
}

func TestASignalDoesNotWaitForTheListOfEveryProcess(t *testing.T) {
	if _, err := os.Stat("/proc/thread-self/children"); err != nil {
		t.Skip(err)
	}
	start := func() int {
		child := exec.CommandContext(t.Context(), "sleep", "100")
		if err := child.Start(); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = child.Wait() })
		return child.Process.Pid
	}
	visits, early, late, missed := map[int]int{}, start(), 0, stat{pid: -1}
	inSight(func() []stat {
		if visits[early] != 1 {
			t.Error("a child waits for the list")
		}
		late = start()
		return append(descendants(), missed)
	}, func(p stat) { visits[p.pid]++ })
	if visits[early] != 1 || visits[missed.pid] != 1 || visits[late] != 0 {
		t.Errorf("the visits to %d, to one that was missed and to the newer %d are %v", early, late, visits)
	}
}
