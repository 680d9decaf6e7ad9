package watchdog

import (
	"math"
	"os"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// A sweep goes on without gaining on the machine's newest process for both so long and so many rounds.
// Time alone would be no measure, since on a starved machine one wait for the CPU outlasts it.
const longestChase, mostRounds = 50 * time.Millisecond, 20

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

	// found is set once a member is found, and active once the signal had not yet had its effect on one.
	found, active bool
}

// run reports whether the signal had already had its effect on every member.
func (s *sweep) run() (settled bool) {
	s.found, s.active = false, false
	forks, tried, limit, seen := forkCount(), lastPid(), pidLimit(), map[int]bool{}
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
	walked, caughtUp := s.chase(tried, limit)
	// Far more forks than ids show that the ids went all the way round unseen.
	return caughtUp && !s.active && forkCount()-forks-walked < limit/2
}

// chase visits the ids after one, which begin again at a limit. It reports how many, and whether it caught up with the newest.
func (s *sweep) chase(tried, limit int) (walked int, caughtUp bool) {
	for deadline, least, rounds := Now().Add(longestChase), math.MaxInt, 0; ; {
		switch behind := ((lastPid()-tried)%limit + limit) % limit; {
		case behind == 0:
			return walked, true
		case behind >= least && rounds >= mostRounds && Now() > deadline:
			return walked, false
		default:
			least, rounds, walked = min(least, behind), rounds+1, walked+behind
			for range behind {
				if tried = (tried + 1) % limit; isProcess(tried) {
					s.visit(tried)
				}
			}
		}
	}
}

// isProcess tells an id from a free one or a thread's, at far less cost than a visit.
func isProcess(pid int) bool { return pid > 0 && syscall.Tgkill(pid, pid, 0) != syscall.ESRCH } //nolint:errorlint // It is a bare number.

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
	s.found, s.active = true, s.active || !hasHad(p, s.signal)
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
	if s.run() && !s.found {
		return true
	}
	s.signal = syscall.SIGKILL
	return s.run()
}
