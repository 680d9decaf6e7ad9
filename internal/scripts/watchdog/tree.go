package watchdog

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"tutti/internal/scripts/lineage"
)

// A sweep reads every process of the machine, which takes seconds on a busy one. So a kill
// sweeps only after the first of these counts of tries, or after the second if all that it finds are dying.
// Time would be no measure, since on a starved machine the first try can outlast any.
const sweepAfter, sweepDyingAfter = 3, 50

// orderPatience is how long a freeze waits for parents to stop before their children.
const orderPatience = 500 * time.Millisecond

// A tree is all the processes below this one, which must be a subreaper.
type tree struct {
	// cgroup, if there is one, has those that have not moved to another.
	cgroup cgroup
	// kills counts the tries, and killed has those who have had SIGKILL.
	kills  int
	killed map[identity]bool
	// frozen has the processes as they were when a sweep last found them all stopped.
	frozen []identity
	// noticed is set once a shell may have seen its command frozen, and taken that for the command's end.
	noticed bool
	// stopped has all that this freeze has seen stopped, and wentOn is set when one of those is seen to run.
	stopped map[identity]bool
	wentOn  bool
	// freezing is set from a freeze to its thaw, and suspended has the identities of the processes that
	// their owner has had stopped. The goroutine that delivers the owner's signals shares them.
	freezing  atomic.Bool
	suspended sync.Map
}

// An identity tells a process from a later one with its id.
type identity struct {
	pid   int
	start uint64
}

func (s stat) identity() identity { return identity{s.pid, s.start} }

// signal spares a later owner of the process's id, who may be anyone.
func (s stat) signal(sig syscall.Signal) {
	process, err := os.FindProcess(s.pid)
	if err != nil {
		return
	}
	defer process.Release() //nolint:errcheck // It cannot fail on Linux.
	if now, err := statOf(s.pid); err == nil && now.start == s.start {
		_ = process.Signal(sig) // It may have just ended.
	}
}

// signal signals each process once, parents first, but for those that are spared. One
// that is being made may be missed.
func (t *tree) signal(sig syscall.Signal, spared ...identity) {
	inSight(descendants, func(p stat) {
		goesOn := sig == syscall.SIGTERM && !haltShell(p)
		if !slices.Contains(spared, p.identity()) {
			p.signal(sig)
		}
		if _, suspended := t.suspended.Load(p.identity()); goesOn && (suspended || p.state == "T" && !t.freezing.Load()) {
			t.pass(p, syscall.SIGCONT) // It could not use its grace otherwise.
		}
	})
}

// inSight visits the processes of a glimpse at once, since a full list can take most of a grace to read. It then
// visits those that the glimpse missed, and none that has been made since, as by a handler that saves its work.
func inSight(fullList func() []stat, visit func(stat)) {
	began, seen := uint64(time.Duration(Now())/clockTick), map[identity]bool{}
	for _, p := range glimpse() {
		seen[p.identity()] = true
		visit(p)
	}
	for _, p := range fullList() {
		if !seen[p.identity()] && p.start < began {
			visit(p)
		}
	}
}

// pass gives a process a signal from its owner.
func (t *tree) pass(p stat, sig syscall.Signal) {
	switch sig { //nolint:exhaustive // Only these stop a process, or let it go on.
	case syscall.SIGSTOP, syscall.SIGTSTP, syscall.SIGTTIN, syscall.SIGTTOU:
		t.suspended.Store(p.identity(), true)
	case syscall.SIGCONT:
		t.suspended.Delete(p.identity())
	}
	p.signal(sig)
}

// kill sends SIGKILL, which also ends a frozen process. Repeat it until no child is left.
func (t *tree) kill() {
	t.cgroup.kill()
	if t.killed == nil {
		t.killed = map[identity]bool{}
	}
	all, found := sweep{member: isBelow, groups: true}, glimpse()
	dying := !slices.ContainsFunc(found, func(p stat) bool { return !t.killed[p.identity()] })
	if t.kills++; t.kills > sweepDyingAfter || t.kills > sweepAfter && !dying {
		all.kill()
		return
	}
	for _, all.signal = range []syscall.Signal{syscall.SIGSTOP, syscall.SIGKILL} {
		for _, p := range found {
			all.visit(p.pid)
			t.killed[p.identity()] = true
		}
	}
}

// freeze stops the processes without ending them, and reports whether all have stopped.
// Repeat it until then, and now and then until the thaw, since anyone's SIGCONT undoes a SIGSTOP.
func (t *tree) freeze() (frozen bool) {
	t.freezing.Store(true)
	inside := t.cgroup.freeze()
	t.stopInOrder(orderPatience)
	outside := sweep{signal: syscall.SIGSTOP, groups: true, member: func(p stat) bool {
		return isBelow(p) && !t.cgroup.has(p.pid)
	}}
	if t.stillFrozen(outside) {
		return inside
	}
	t.frozen = nil
	outside.run()
	before := identities(glimpse())
	if !outside.run() {
		return false
	}
	t.frozen = before
	return inside
}

// stopInOrder stops each process only once its parent has stopped. A shell with job control
// that saw its command stop would go on to the next. Any that keep forking are left to a sweep.
func (t *tree) stopInOrder(patience time.Duration) {
	told, watchers := map[identity]bool{}, map[identity]bool{}
	for began := Now(); ; time.Sleep(time.Millisecond) {
		settled, watched, waited := true, false, Now().Sub(began)
		still := map[int]bool{os.Getpid(): true}
		for _, p := range glimpse() {
			t.noteState(p)
			if p.dead() || strings.ContainsAny(p.state, "Tt") || told[p.identity()] && hasHad(p, syscall.SIGSTOP) || t.cgroup.has(p.pid) {
				still[p.pid] = true
				continue
			}
			if watchers[p.identity()] || p.waitsForStops() {
				watchers[p.identity()], watched = true, true
			}
			if still[p.parent] {
				p.signal(syscall.SIGSTOP)
				told[p.identity()] = true
			}
			t.suspended.Delete(p.identity()) // Something else has let it go on.
			settled = false
		}
		if settled || waited >= patience && !watched || waited >= 2*patience {
			t.noticed = t.noticed || watched
			return
		}
	}
}

func (t *tree) noteState(p stat) {
	if t.stopped == nil {
		t.stopped = map[identity]bool{}
	}
	if p.state == "T" {
		t.stopped[p.identity()] = true
	} else if t.stopped[p.identity()] && strings.ContainsAny(p.state, "RS") && !t.cgroup.has(p.pid) {
		t.wentOn = true
	}
}

// waitsForStops reports whether a process sleeps in a wait that a child's stop would end.
func (s stat) waitsForStops() bool {
	call, _ := readProc(strconv.Itoa(s.pid) + "/syscall") // It may have just ended.
	var number, child, status, options uint64
	_, err := fmt.Sscan(string(call), &number, &child, &status, &options)
	return err == nil && number == unix.SYS_WAIT4 && options&unix.WUNTRACED != 0
}

// stillFrozen stops again those that were frozen. It reports whether none of them had gone on, and there is no other.
func (t *tree) stillFrozen(again sweep) bool {
	for _, p := range t.frozen {
		again.visit(p.pid)
	}
	return t.frozen != nil && !again.active && slices.Equal(identities(glimpse()), t.frozen)
}

func identities(processes []stat) (all []identity) {
	for _, p := range processes {
		all = append(all, p.identity())
	}
	return all
}

// glimpse lists the processes below this one, parents first, at a cost that does not depend
// on the machine's others. It may miss any while one of them starts or ends.
func glimpse() []stat {
	if childless() {
		return nil
	}
	pids, known := lineage.Below(os.Getpid())
	if !known {
		return descendants()
	}
	return statsOf(pids)
}

// statsOf leaves out the processes that have ended.
func statsOf(pids []int) (found []stat) {
	for _, pid := range pids {
		if p, err := statOf(pid); err == nil {
			found = append(found, p)
		}
	}
	return found
}

// thaw undoes freeze. Children go first, so that no shell finds that its command has stopped.
func (t *tree) thaw() {
	t.frozen, t.stopped = nil, nil
	for _, p := range slices.Backward(descendants()) {
		if _, suspended := t.suspended.Load(p.identity()); !suspended && !t.cgroup.has(p.pid) {
			p.signal(syscall.SIGCONT)
		}
	}
	t.cgroup.thaw()
	t.freezing.Store(false)
}

// descendants lists the processes below this one, parents first.
func descendants() []stat {
	if childless() {
		return nil
	}
	children := map[int][]stat{}
	all, _ := procfs.AllProcs() // SIGKILL does not depend on this list.
	for _, process := range all {
		if p, err := statOf(process.PID); err == nil {
			children[p.parent] = append(children[p.parent], p)
		}
	}
	found := children[os.Getpid()]
	for i := 0; i < len(found); i++ {
		found = append(found, children[found[i].pid]...)
		delete(children, found[i].pid)
	}
	return found
}

// childless reports whether no process at all is below this one, as after most scripts. Unlike a list, the kernel's answer is exact.
func childless() bool {
	return errors.Is(unix.Waitid(unix.P_ALL, 0, &unix.Siginfo{}, unix.WEXITED|unix.WNOHANG|unix.WNOWAIT|unix.WALL, nil), syscall.ECHILD)
}

// isBelow reports whether a process descends from this one.
func isBelow(p stat) bool {
	for self := os.Getpid(); p.parent != self; {
		if p.parent <= 1 {
			return false
		}
		next, err := statOf(p.parent)
		if err != nil {
			// A parent that has just ended has left the process to another.
			if next, err = statOf(p.pid); err != nil || next.parent == p.parent {
				return false
			}
		}
		p = next
	}
	return true
}
