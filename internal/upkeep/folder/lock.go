package folder

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"
	"golang.org/x/sys/unix"
)

const lockFile = "lock"

// Lock keeps other commands from creating or starting the site until the result
// is closed. It makes the folder, but refuses one that holds something else.
func (f Folder) Lock() (io.Closer, error) {
	if err := os.MkdirAll(string(f), 0o700); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(string(f))
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		name := entry.Name()
		if name != lockFile && name != lostAndFound && f.join(name) != f.SiteFile() && f.join(name) != f.confirmedFile() && !f.Created() {
			return nil, fmt.Errorf("%s holds %s but no site's authority: a new site needs an empty folder", f, name)
		}
	}
	lock := flock.New(f.join(lockFile))
	locked, err := lock.TryLock()
	if err == nil && !locked {
		err = fmt.Errorf("%s is already in use by another tutti command", f)
	}
	return lock, err
}

// Claimed reports whether a command has ever taken the folder for a site's, even one that was then refused.
func (f Folder) Claimed() bool { return f.Created() || exists(f.join(lockFile)) }

// LockCreated is Lock for a command that needs the site to be there already.
func (f Folder) LockCreated() (io.Closer, error) {
	if !f.Created() {
		return nil, f.noAuthority()
	}
	return f.Lock()
}

// Stopped reports whether processes have run in the folder, and none does now. So it
// is false where `tutti init` has only prepared them for other machines.
func (f Folder) Stopped() (ran bool) {
	processes, _ := f.Processes() // Without them, none has run.
	for _, p := range processes {
		if pid, err := p.Holder(); pid != 0 || err != nil {
			return false
		}
		_, err := os.Stat(p.Log())
		ran = ran || err == nil
	}
	return ran
}

// Lock marks the folder as the calling process's until the result is closed.
//
// It is a POSIX record lock, whose holder the kernel will name. Unlike a pid
// file, it cannot go stale and point at a stranger that has reused the id.
func (p Process) Lock() (io.Closer, error) {
	file, err := os.OpenFile(filepath.Join(string(p), lockFile), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := unix.FcntlFlock(file.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}); err != nil {
		file.Close()
		if errors.Is(err, unix.EAGAIN) {
			return nil, fmt.Errorf("%s is already in use: %s is running", p, p.Name())
		}
		return nil, fmt.Errorf("cannot lock %s: %w", p, err)
	}
	return file, nil
}

// Holder returns the id of the process that has locked the folder, or 0. That
// process must not call it: closing the file would drop its lock.
func (p Process) Holder() (int, error) {
	file, err := os.Open(filepath.Join(string(p), lockFile))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	defer file.Close()
	lock := unix.Flock_t{Type: unix.F_WRLCK}
	if err := unix.FcntlFlock(file.Fd(), unix.F_GETLK, &lock); err != nil || lock.Type == unix.F_UNLCK {
		return 0, err
	}
	if lock.Pid <= 0 {
		return 0, fmt.Errorf("%s is running on another machine or in another container", p.Name())
	}
	return int(lock.Pid), nil
}
