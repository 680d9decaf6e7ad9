package watchdog

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/scripts/step"
)

// clockTick is the unit of times in /proc.
const clockTick = 10 * time.Millisecond

// A stat is what /proc says of a process. A sweep must read one in less time than
// a fork takes, and the procfs library needs several times as long.
type stat struct {
	pid, parent, group, session, threads int
	// state is a letter, such as R, T for stopped, or Z for a zombie.
	state string
	// start is in clock ticks since the boot.
	start uint64
}

func statOf(pid int) (stat, error) {
	text, err := readProc(strconv.Itoa(pid) + "/stat")
	if err != nil {
		return stat{}, err
	}
	// The command's name, in brackets, can hold any character.
	fields := strings.Fields(string(text[bytes.LastIndexByte(text, ')')+1:]))
	if len(fields) < 20 {
		return stat{}, fmt.Errorf("the state of process %d is cut short", pid)
	}
	number := func(i int) int {
		n, _ := strconv.Atoi(fields[i]) // The kernel wrote it.
		return n
	}
	return stat{
		pid: pid, state: fields[0], parent: number(1), group: number(2), session: number(3), threads: number(17), start: uint64(number(19)),
	}, nil
}

// BeganBefore reports whether a process is there, and was at some time.
func BeganBefore(pid int, at core.Time) bool {
	p, err := statOf(pid)
	return err == nil && p.start < uint64(time.Duration(at)/clockTick)
}

// OldestFirst returns some processes in the order in which they began.
func OldestFirst(pids []int) []int {
	starts := map[int]uint64{}
	for _, pid := range pids {
		p, _ := statOf(pid) // One that has ended may come anywhere.
		starts[pid] = p.start
	}
	return slices.SortedFunc(maps.Keys(starts), func(a, b int) int { return cmp.Or(cmp.Compare(starts[a], starts[b]), a-b) })
}

// dead reports whether a process only waits to be reaped. Its first thread can end before the others.
func (s stat) dead() bool { return strings.ContainsAny(s.state, "ZX") && s.threads <= 1 }

func (s stat) isNamed(command string) bool {
	name, _ := readProc(strconv.Itoa(s.pid) + "/comm") // It may have just ended.
	return string(name) == command+"\n"
}

// readProc reads a short file of /proc.
func readProc(name string) ([]byte, error) {
	fd, err := syscall.Open("/proc/"+name, syscall.O_RDONLY|syscall.O_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	defer syscall.Close(fd) //nolint:errcheck // Nothing was written.
	text := make([]byte, 2048)
	n, err := syscall.Read(fd, text)
	return text[:max(n, 0)], os.NewSyscallError("read", err)
}

// lastPid returns the id that the kernel handed out last, or zero.
func lastPid() int {
	text, _ := readProc("loadavg") // Without it, a sweep has only its lists.
	pid, _ := strconv.Atoi(string(bytes.TrimSpace(text[bytes.LastIndexByte(text, ' ')+1:])))
	return pid
}

// pidLimit returns the id at which the kernel begins again with the lowest.
func pidLimit() int {
	const highest = 1 << 22
	text, _ := readProc("sys/kernel/pid_max") // The highest that Linux allows will do.
	limit, _ := strconv.Atoi(string(bytes.TrimSpace(text)))
	return cmp.Or(limit, highest)
}

// forkCount returns how many processes and threads the machine has made, or zero.
func forkCount() int { return step.Counter("/proc/stat", "processes") }
