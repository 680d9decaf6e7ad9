package watchdog

import (
	"os"
	"slices"
	"syscall"

	"github.com/prometheus/procfs"
)

// A tree is all the processes below this one, which must be a subreaper.
type tree struct {
	// cgroup, if there is one, has those that have not moved to another.
	cgroup cgroup
}

// signal signals each process once, parents first. One that is being made may be missed.
func (tree) signal(sig syscall.Signal) {
	for _, p := range descendants() {
		_ = syscall.Kill(p.pid, sig) // It may have just ended.
	}
}

// kill sends SIGKILL, which also ends a frozen process. Repeat it until no child is left.
func (t tree) kill() {
	t.cgroup.kill()
	sweep{member: isBelow, groups: true}.kill()
}

// freeze stops the processes without ending them, and reports whether all have stopped.
// Repeat it until then, and now and then until the thaw, since anyone's SIGCONT undoes a SIGSTOP.
func (t tree) freeze() (frozen bool) {
	inside := t.cgroup.freeze()
	outside := sweep{signal: syscall.SIGSTOP, groups: true, member: func(p stat) bool {
		return isBelow(p) && !t.cgroup.has(p.pid)
	}}
	outside.run()
	return outside.run() && inside
}

// thaw undoes freeze. Children go first, so that no shell finds that its command has stopped.
func (t tree) thaw() {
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
