package watchdog

import (
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"tutti/internal/contract/core"
	"tutti/internal/scripts/lineage"
)

// A sweep reads every process of the machine, which takes seconds on a busy one. So a kill
// sweeps only after the first of these times, or after the second if all that it finds are dying.
const sweepAfter, sweepDyingAfter = 50 * time.Millisecond, time.Second

// A tree is all the processes below this one, which must be a subreaper.
type tree struct {
	// cgroup, if there is one, has those that have not moved to another.
	cgroup cgroup
	// killedAt is when the first SIGKILL was sent, and killed has those who have had one.
	killedAt core.Time
	killed   map[identity]bool
	// frozen has the processes as they were when a sweep last found them all stopped.
	frozen []identity
}

// An identity tells a process from a later one with its id.
type identity struct {
	pid   int
	start uint64
}

func (s stat) identity() identity { return identity{s.pid, s.start} }

// signal signals each process once, parents first. One that is being made may be missed.
func (*tree) signal(sig syscall.Signal) {
	for _, p := range descendants() {
		_ = syscall.Kill(p.pid, sig) // It may have just ended.
	}
}

// kill sends SIGKILL, which also ends a frozen process. Repeat it until no child is left.
func (t *tree) kill() {
	t.cgroup.kill()
	if t.killed == nil {
		t.killedAt, t.killed = Now(), map[identity]bool{}
	}
	all, found := sweep{member: isBelow, groups: true}, glimpse()
	dying := !slices.ContainsFunc(found, func(p stat) bool { return !t.killed[p.identity()] })
	if waited := Now().Sub(t.killedAt); waited > sweepDyingAfter || waited > sweepAfter && !dying {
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
	inside := t.cgroup.freeze()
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
func glimpse() (found []stat) {
	pids, known := lineage.Below(os.Getpid())
	if !known {
		return descendants()
	}
	for _, pid := range pids {
		if p, err := statOf(pid); err == nil {
			found = append(found, p)
		}
	}
	return found
}

// thaw undoes freeze. Children go first, so that no shell finds that its command has stopped.
func (t *tree) thaw() {
	t.frozen = nil
	for _, p := range slices.Backward(descendants()) {
		if !t.cgroup.has(p.pid) {
			_ = syscall.Kill(p.pid, syscall.SIGCONT) // It may have been killed.
		}
	}
	t.cgroup.thaw()
}

// descendants lists the processes below this one, parents first.
func descendants() []stat {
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
