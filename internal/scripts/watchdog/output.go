package watchdog

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scripts/jobenv"
)

// A machine or its file system can stall for any time within the call that empties a file, and by
// then a later attempt may have run elsewhere. So a launcher first leaves a notice beside the file,
// and then sees that its window is still open. A later attempt that finds the notice takes a new file.
// Where the folder takes no new files, the notice is a mark on the file, and the later attempt writes to its working folder instead.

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
	} else if setMark(file, emptying) {
		defer setMark(file, 0)
	} else {
		_, err := fmt.Fprintln(file, "tutti: this file cannot be emptied safely, so the job's output follows")
		return err
	}
	defer os.Remove(notice) //nolint:errcheck // It may not have been made.
	if Now() > core.Time(window.Closes) {
		return nil
	}
	return file.Truncate(0)
}

// emptying means nothing else for a file, and unlike a lock it reaches other machines on any file system.
const emptying = fs.ModeSticky

// setMark reports whether the file has the mark afterwards.
func setMark(file *os.File, mark fs.FileMode) bool {
	info, err := file.Stat()
	return err == nil && file.Chmod(info.Mode()&^emptying|mark) == nil && isMarked(file)
}

func isMarked(file *os.File) bool {
	info, err := file.Stat()
	return err == nil && info.Mode()&emptying != 0
}

func checkNotBeingEmptied(file *os.File) error {
	if isMarked(file) {
		file.Close()
		return errBeingEmptied
	}
	return nil
}

var errBeingEmptied = errors.New("an earlier attempt may yet empty it")

// openInstead opens a file in the place of a marked one, and leaves word of it in that.
func openInstead(marked, name string) (*os.File, error) {
	file, err := jobenv.OpenOutput(name, true, false)
	if err != nil {
		return nil, fmt.Errorf("%w, and the working folder takes no other: once that attempt is gone, use chmod -t", errBeingEmptied)
	}
	if old, err := jobenv.OpenOutput(marked, true, false); err == nil {
		fmt.Fprintln(old, "tutti: an earlier attempt was lost as it emptied this file, so the job's output is in", name)
		old.Close()
	}
	return file, nil
}
