package watchdog

import (
	"fmt"
	"os"
	"slices"
	"syscall"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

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

// isOurs reports whether a caller is this process or below it. A stranger may have handed its
// connection on and exited, so the process that has its id now must be the same user's.
func isOurs(caller syscall.Ucred) bool {
	p, err := statOf(int(caller.Pid))
	return err == nil && (p.pid == os.Getpid() || isBelow(p)) && userOf(p.pid) == fmt.Sprint(caller.Uid)
}

// userOf returns the id of the user whose rights a process has, or nothing if it is gone.
func userOf(pid int) string {
	var dir syscall.Stat_t
	if syscall.Stat(fmt.Sprint("/proc/", pid), &dir) != nil {
		return ""
	}
	return fmt.Sprint(dir.Uid)
}
