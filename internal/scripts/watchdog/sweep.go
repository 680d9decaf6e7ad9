package watchdog

import (
	"math"
	"os"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// longestChase is how long a sweep goes on without gaining on the machine's newest process.
const longestChase = 50 * time.Millisecond

// A sweep sends one signal to a set of processes that may be forking to escape it.
//
// A list of the machine's processes is stale before it has been read. But the kernel hands
// out ids in order, so a sweep goes on to try each id that was handed out since it began.
// Looking at a process is quicker than making one, so it catches up with the newest.
type sweep struct {
	signal syscall.Signal
	// member says whether a process is in the set. The child of a member must be one.
	member func(stat) bool
	// groups also signals each member's process group, from which no fork can escape.
	// All that share a group with a member must then be members, except in this process's.
	groups bool

	// active is set once a member is found on which the signal had not yet had its effect.
	active bool
}

// run reports whether the signal had already had its effect on every member.
func (s sweep) run() (settled bool) {
	tried, seen := lastPid(), map[int]bool{}
	// A process that was half made as the sweep began has an old id, and may be missing from the first list.
	for range 2 {
		all, err := procfs.AllProcs()
		if err != nil {
			return false
		}
		for _, p := range all {
			if !seen[p.PID] {
				seen[p.PID] = true
				s.visit(p.PID)
			}
		}
	}
	return s.chase(tried) && !s.active
}

// chase visits the ids after one, and reports whether it caught up with the newest.
func (s *sweep) chase(tried int) bool {
	for deadline, least := Now().Add(longestChase), math.MaxInt; ; {
		behind := lastPid() - tried
		switch {
		case behind == 0:
			return true
		case behind < 0: // The ids have wrapped round, so the next sweep starts afresh.
			return false
		case behind >= least && Now() > deadline:
			return false
		}
		least = min(least, behind)
		for range behind {
			tried++
			s.visit(tried)
		}
	}
}

func (s *sweep) visit(pid int) {
	// The handle comes first, so that the signal cannot reach a later owner of the id.
	process, err := os.FindProcess(pid)
	if err != nil {
		return
	}
	defer process.Release() //nolint:errcheck // It cannot fail on Linux.
	p, err := statOf(pid)
	if err != nil || p.dead() || !s.member(p) {
		return
	}
	if s.groups && p.group > 1 && p.group != syscall.Getpgrp() {
		_ = syscall.Kill(-p.group, s.signal) // The next sweep sees whether it worked.
	}
	_ = process.Signal(s.signal)
	s.active = s.active || !hasHad(p, s.signal)
}

// hasHad reports whether SIGKILL or SIGSTOP has nothing more to do to a process that is not
// dead. One that sleeps in the kernel, as the parent of a vfork does, stops before it runs again.
func hasHad(p stat, sig syscall.Signal) bool {
	return sig == syscall.SIGSTOP && strings.ContainsAny(p.state, "TtDZ")
}

// kill sends SIGKILL to the set, and reports whether it was empty already. Its members are
// stopped first, or those that fork without end would fill the room that the dead leave.
func (s sweep) kill() (empty bool) {
	s.signal = syscall.SIGSTOP
	s.run()
	s.signal = syscall.SIGKILL
	return s.run()
}
