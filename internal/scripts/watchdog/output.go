package watchdog

import (
	"cmp"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scripts/jobenv"
)

// A machine or its file system can stall for any time within the call that empties a file, and by
// then a later attempt may have run elsewhere. So a launcher first leaves a notice beside the file,
// and then sees that its window is still open. A later attempt that finds the notice takes a new file.
// Where the folder takes no new files, the notice is a lock, and the later attempt is not launched.

// openOutput opens a file for a script to add to. Only the first run of a job with
// one script empties it, because other pieces or runs, or a prepare command, may share it.
func openOutput(order *wire.StartShare, name string) (*os.File, error) {
	script := order.Task.Script
	file, err := jobenv.OpenOutput(name, true, script.Patterns)
	if err != nil || script.Append || script.Prepare != "" || jobenv.HasPartnerScripts(order) {
		return file, err
	}
	info, err := file.Stat()
	first := jobspec.RestartsOf(order)+order.Task.Restarts == 0
	if err != nil || !info.Mode().IsRegular() || first && info.Size() == 0 {
		return file, err
	}
	target, _ := filepath.EvalSymlinks(name) // The name may have gone since.
	target = cmp.Or(target, name)
	notice := noticeFor(order, target, info)
	if first {
		return file, emptyInTime(file, notice, order.Window)
	}
	if _, err := os.Lstat(notice); err != nil {
		return file, checkNotBeingEmptied(file)
	}
	if err := cmp.Or(file.Close(), os.Rename(target, notice+".old")); err != nil {
		return nil, err
	}
	_ = os.Remove(notice) // Its launcher may have woken.
	return jobenv.OpenOutput(name, true, script.Patterns)
}

// noticeFor names the notice for one job and one file, whatever that is called.
func noticeFor(order *wire.StartShare, name string, info fs.FileInfo) string {
	return filepath.Join(filepath.Dir(name), fmt.Sprintf(".tutti-%d-empties-%d", order.Job, info.Sys().(*syscall.Stat_t).Ino))
}

func emptyInTime(file *os.File, notice string, window *wire.Window) error {
	// The owner may have a file in a folder that is closed to new ones.
	if left, err := os.OpenFile(notice, os.O_CREATE|os.O_EXCL, 0o600); err == nil {
		left.Close()
	} else {
		_ = unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, emptying(unix.F_WRLCK))   // Some file systems have no locks.
		defer unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, emptying(unix.F_UNLCK)) //nolint:errcheck // The same.
	}
	defer os.Remove(notice) //nolint:errcheck // It may not have been made.
	if Now() > core.Time(window.Closes) {
		return nil
	}
	return file.Truncate(0)
}

// emptyingByte is far past the end of any file, so no script locks it by itself.
const emptyingByte = 1 << 62

func emptying(kind int16) *unix.Flock_t {
	return &unix.Flock_t{Type: kind, Start: emptyingByte, Len: 1}
}

func checkNotBeingEmptied(file *os.File) error {
	held := emptying(unix.F_WRLCK)
	if unix.FcntlFlock(file.Fd(), unix.F_OFD_GETLK, held) == nil && held.Type != unix.F_UNLCK && held.Start == emptyingByte {
		file.Close()
		return fmt.Errorf("an earlier attempt has stalled as it empties %s, and would destroy this one's output", file.Name())
	}
	return nil
}
