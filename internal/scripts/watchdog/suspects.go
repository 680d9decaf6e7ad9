package watchdog

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"tutti/internal/contract/rows"
)

// With no control group, a process that sheds every mark looks like a stranger's once its watchdog is dead. But
// some things it cannot shed: it is younger than the watchdog, was adopted as an orphan, and is where
// the watchdog was. Nor does anything shed the stain unawares. While there is such a process the machine is not known to be empty, and is unfit.

// stain is a bit of coredump_filter that all scripts have: dump private pages of DAX memory, which next to nothing maps. Neither sudo nor
// ulimit resets it, so a process without it is a stranger's. It does not say whose script one with it is from.
const stain = 1 << 7

func dumpFilter(pid int) (uint64, error) {
	text, _ := readProc(fmt.Sprint(pid, "/coredump_filter")) // Then there is no number.
	return strconv.ParseUint(strings.TrimSpace(string(text)), 16, 64)
}

func takeStain() {
	if filter, err := dumpFilter(os.Getpid()); err == nil {
		_ = os.WriteFile("/proc/self/coredump_filter", fmt.Append(nil, filter|stain), 0) // A process may always set its own.
	}
}

// mayBeStained is true of every process on a kernel that has no such filter.
func mayBeStained(pid int) bool {
	filter, err := dumpFilter(pid)
	return err != nil || filter&stain != 0
}

// suspectsFile is beside the agent's records, and outlasts both the script's and the agent.
const suspectsFile = "suspects"

// surroundings names a process's control group and network namespace, which it takes a privilege to leave.
func surroundings(pid int) string {
	group, _ := readProc(fmt.Sprint(pid, "/cgroup")) // One that has ended has none.
	network, _ := os.Readlink(fmt.Sprint("/proc/", pid, "/ns/net"))
	return string(group) + network
}

// mayComeFrom reports whether a process may have inherited some surroundings. Anyone can have a network
// namespace within a user namespace, and another user's cannot be read.
func mayComeFrom(pid int, inherited string) bool {
	group, _ := readProc(fmt.Sprint(pid, "/cgroup"))
	users, _ := os.Readlink(fmt.Sprint("/proc/", pid, "/ns/user"))
	ours, _ := os.Readlink("/proc/self/ns/user")
	return surroundings(pid) == inherited || users != ours && len(group) > 0 && strings.HasPrefix(inherited, string(group))
}

// isTuttis reports whether a process is one of a site's own, or has the tag of some script.
func isTuttis(pid int) bool {
	line, _ := readProc(fmt.Sprint(pid, "/cmdline")) // One that has ended has none.
	if args := bytes.Split(line, []byte{0}); len(args) > 1 && slices.Contains([]string{"agent", "replica", "watchdog"}, string(args[1])) {
		return true
	}
	return len(tagsOf(pid)) > 0
}

// adopters returns the processes to which an orphan of this one's can pass.
func adopters() map[int]bool {
	above := map[int]bool{1: true}
	for p, err := statOf(os.Getppid()); err == nil && p.pid > 1; p, err = statOf(p.parent) {
		above[p.pid] = true
	}
	return above
}

// suspects returns the processes that may be left of a watchdog which began at a time, in clock ticks.
func suspects(since uint64, inherited string) (pids []string) {
	all, _ := procfs.AllProcs() // Open has read from /proc.
	var young []stat
	oldSessions, above := map[int]bool{}, adopters()
	for _, process := range all {
		if p, err := statOf(process.PID); err != nil || p.dead() {
			continue
		} else if p.start < since {
			oldSessions[p.session] = true
		} else {
			young = append(young, p)
		}
	}
	for _, p := range young {
		// A watchdog begins a session, and nothing below it can go back to an older one.
		if above[p.parent] && !above[p.pid] && p.pid != os.Getpid() && !oldSessions[p.session] && mayBeStained(p.pid) && mayComeFrom(p.pid, inherited) && !isTuttis(p.pid) {
			pids = append(pids, strconv.Itoa(p.pid))
		}
	}
	return pids
}

// killStained kills the suspects whose filter is exactly a script's, and all below them. Nobody else sets that one bit
// alone, and a script's process is an orphan only if its watchdog is dead. It does nothing if this agent has the stain itself.
func killStained(since uint64, inherited string) {
	own, err := dumpFilter(os.Getpid())
	if err != nil || own&stain != 0 {
		return
	}
	for found := map[identity]bool{}; ; time.Sleep(killRetry) {
		for _, suspect := range suspects(since, inherited) {
			pid, _ := strconv.Atoi(suspect) // It was a number.
			p, gone := statOf(pid)
			if filter, _ := dumpFilter(pid); gone == nil && filter == own|stain { // One that has ended has none.
				found[p.identity()] = true
			}
		}
		if len(found) == 0 || (sweep{member: func(p stat) bool { return isOrBelowOneOf(p, found) }}).kill() {
			return
		}
	}
}

func (s *Scripts) suspectsPath() string { return s.dir + "." + suspectsFile }

// doubtEmpty follows the killing of a dead watchdog's orphans. It says why more may be left, or returns nothing.
func (s *Scripts) doubtEmpty(spec *rows.WatchdogSpec, report *rows.WatchdogReport) string {
	if spec.Surroundings == "" || report.Pid == 0 {
		return ""
	}
	if killStained(report.PidStart, spec.Surroundings); suspects(report.PidStart, spec.Surroundings) == nil {
		return ""
	}
	if s.checkEmpty() == nil { // An earlier doubt covers this one.
		_ = os.WriteFile(s.suspectsPath(), fmt.Appendf(nil, "%q %d %q", s.boot, report.PidStart, spec.Surroundings), 0o600) // The drain comes all the same.
	}
	return errLeft(suspects(report.PidStart, spec.Surroundings)).Error()
}

// checkEmpty fails for as long as that doubt lasts.
func (s *Scripts) checkEmpty() error {
	var boot, inherited string
	var since uint64
	text, _ := os.ReadFile(s.suspectsPath()) // There is seldom one.
	if _, err := fmt.Sscanf(string(text), "%q %d %q", &boot, &since, &inherited); err == nil && boot == s.boot {
		if pids := suspects(since, inherited); pids != nil {
			return errLeft(pids)
		}
	}
	_ = os.Remove(s.suspectsPath()) // The same.
	return nil
}

func errLeft(pids []string) error {
	const named = 5
	return fmt.Errorf("a job's watchdog was killed, and process %s may be left of it: end that, or resume the node", strings.Join(pids[:min(len(pids), named)], ", "))
}
