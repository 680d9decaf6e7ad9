package watchdog

import (
	"os"
	"os/user"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"tutti/internal/contract/rows"
)

// processes lists the machine's processes. One that ends meanwhile is left out.
func processes() []procfs.ProcStat {
	all, _ := procfs.AllProcs() // Callers that must find a process look again.
	stats := make([]procfs.ProcStat, 0, len(all))
	for _, p := range all {
		if stat, err := p.Stat(); err == nil {
			stats = append(stats, stat)
		}
	}
	return stats
}

// anyWatchdog reports whether this user has a watchdog whose folder passes a test.
func anyWatchdog(test func(folder) bool) bool {
	all, _ := procfs.AllProcs() // Open has just read from /proc.
	return slices.ContainsFunc(all, func(p procfs.Proc) bool {
		args, _ := p.CmdLine() // One that has ended has none.
		if len(args) != 3 || args[1] != "watchdog" || !test(folder(args[2])) {
			return false
		}
		status, err := p.NewStatus()
		return err == nil && status.UIDs[0] == uint64(os.Getuid())
	})
}

// sealDescriptors keeps whatever this process inherited from reaching a script.
func sealDescriptors() error {
	process, err := procfs.Self()
	if err != nil {
		return err
	}
	open, err := process.FileDescriptors()
	for _, fd := range open {
		if fd >= inherited {
			syscall.CloseOnExec(int(fd))
		}
	}
	return err
}

// becomeSubreaper keeps this process above all that its children make.
func becomeSubreaper() error {
	return os.NewSyscallError("prctl", unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0))
}

// exitCode is what a shell would say of a process's end.
func exitCode(status syscall.WaitStatus) int32 {
	if status.Signaled() {
		return 128 + int32(status.Signal())
	}
	return int32(status.ExitStatus())
}

// isOurs reports whether a caller is below this process. A stranger may have handed its
// connection on and exited, so the process that has its id now must be the same user's.
func isOurs(caller syscall.Ucred) bool {
	p, err := procfs.NewProc(int(caller.Pid))
	if err != nil || !isDescendant(p.PID) {
		return false
	}
	status, err := p.NewStatus()
	return err == nil && status.UIDs[1] == uint64(caller.Uid)
}

// isDescendant reports whether a process is below this one.
func isDescendant(pid int) bool {
	for pid > 1 && pid != os.Getpid() {
		p, err := procfs.NewProc(pid)
		if err != nil {
			return false
		}
		stat, err := p.Stat()
		if err != nil {
			return false
		}
		pid = stat.PPID
	}
	return pid > 1
}

// signalDescendants signals every process below this one, parents first.
func signalDescendants(sig syscall.Signal) {
	children := map[int][]int{}
	for _, p := range processes() {
		children[p.PPID] = append(children[p.PPID], p.PID)
	}
	for queue := children[os.Getpid()]; len(queue) > 0; queue = queue[1:] {
		_ = syscall.Kill(queue[0], sig) // It may have just ended.
		queue = append(queue, children[queue[0]]...)
		delete(children, queue[0])
	}
}

// killOrphans kills what is left of a script whose watchdog died, and returns
// once nothing is. With their subreaper gone, its processes are those of its
// owner that are still in the watchdog's session, or that carry its mark.
func killOrphans(charge *rows.WatchdogCharge, account *rows.WatchdogAccount) {
	owner, err := findOwner(charge.Order.Task.GetUser())
	if err != nil {
		return // Nothing can have run.
	}
	for ; ; time.Sleep(killRetry) {
		all, session, found := processes(), int(account.Pid), false
		reused := slices.ContainsFunc(all, func(p procfs.ProcStat) bool {
			return p.PID == session && p.Starttime != account.PidStart
		})
		for _, p := range all {
			inSession := session != 0 && !reused && p.Session == session
			if dead := p.State == "Z" && p.NumThreads <= 1; !dead && isOrphan(p.PID, owner, inSession, mark(charge)) {
				found = true
				_ = syscall.Kill(p.PID, syscall.SIGKILL) // The next round sees whether it worked.
			}
		}
		if !found {
			return
		}
	}
}

func isOrphan(pid int, owner *user.User, inSession bool, mark string) bool {
	p, err := procfs.NewProc(pid)
	if err != nil {
		return false
	}
	if status, err := p.NewStatus(); err != nil || strconv.FormatUint(status.UIDs[0], 10) != owner.Uid {
		return false
	}
	env, _ := p.Environ() // One that cannot be read has no mark.
	return inSession || slices.Contains(env, mark)
}
