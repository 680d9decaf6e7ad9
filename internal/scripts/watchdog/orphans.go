package watchdog

import (
	"bytes"
	"cmp"
	"fmt"
	"hash/fnv"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"tutti/internal/contract/rows"
)

// tag is a script's own value for two limits: on file locks, which Linux does not enforce, and on
// real-time running, which it is far too high to reach. Unlike a session or an environment, it
// stays with a process that turns into a daemon. Either one is enough.
func tag(spec *rows.WatchdogSpec) uint64 {
	digest := fnv.New64a()
	digest.Write([]byte(spec.Scratch))
	return cmp.Or(spec.Tag, digest.Sum64()>>2|tagged)
}

// takeTag tags this process, and all that it makes.
func takeTag(spec *rows.WatchdogSpec) {
	takeStain()
	for _, limit := range []int{unix.RLIMIT_LOCKS, unix.RLIMIT_RTTIME} {
		// It fails where the site has set a hard limit, and the other marks remain.
		_ = unix.Setrlimit(limit, &unix.Rlimit{Cur: tag(spec), Max: unix.RLIM_INFINITY})
	}
}

func hasTag(pid int, spec *rows.WatchdogSpec) bool {
	limits, _ := readProc(fmt.Sprint(pid, "/limits")) // One that has ended has none.
	return bytes.Contains(limits, fmt.Append(nil, " ", tag(spec), " "))
}

// killOrphans kills what is left of a script whose watchdog died, and returns once nothing is.
// With their subreaper gone, its processes are those in its control group, those with its
// tag, those that it had listed, and those of its owner that are in the watchdog's session or carry its mark.
func killOrphans(f folder, spec *rows.WatchdogSpec, report *rows.WatchdogReport) {
	cgroup(spec.Cgroup).remove()
	owner, _ := findOwner(spec.Order.Task.GetUser()) // Without one, the tag must do.
	var listed map[identity]bool
	if !report.State.Rebooted {
		listed = f.untagged()
	}
	for ; ; time.Sleep(killRetry) {
		session := int(report.Pid)
		if leader, err := statOf(session); err == nil && leader.start != report.PidStart {
			session = 0 // The id has gone to a stranger.
		}
		orphans := sweep{member: func(p stat) bool {
			if report.Pid != 0 && p.start < report.PidStart {
				return false // It is older than the watchdog, as most are, so nothing more of it need be read.
			}
			if hasTag(p.pid, spec) || isOrBelowOneOf(p, listed) {
				return true
			}
			return owner != nil && userOf(p.pid) == owner.Uid && (session != 0 && p.session == session || hasInEnvironment(p.pid, mark(spec)))
		}}
		if empty := orphans.kill(); empty {
			return
		}
	}
}

func hasInEnvironment(pid int, entry string) bool {
	p, err := procfs.NewProc(pid)
	if err != nil {
		return false
	}
	env, _ := p.Environ() // One that cannot be read has no entry.
	return slices.Contains(env, entry)
}
