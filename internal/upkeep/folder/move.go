package folder

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
)

// The processes' folder, one process's, or its data may be a mount point or a link to another disk. So a restore moves
// what is in them, and they stay. That takes many steps, and no replica that it concerns starts until the last.

// lostAndFound belongs to the disk at whose top it is.
const lostAndFound = "lost+found"

// ownDisk matches the paths of those. No other link is followed, since it may lead to anything.
var ownDisk = regexp.MustCompile(`^([^/]+-(replica|agent)-\d+(/data)?)?$`)

// move moves a file, or all that is in a folder, if there is one. Below is its path in the processes' folder.
// The folder's entries that kept names stay.
func move(from, to, below string, kept ...string) error {
	info, err := os.Stat(from)
	if !ownDisk.MatchString(below) || unix.Access(from, unix.W_OK) != nil { // A link to a disk that is gone or read-only is moved like a file.
		info, err = os.Lstat(from)
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case !info.IsDir():
		return moveFile(from, to, info.Mode())
	}
	entries, err := os.ReadDir(from)
	if err == nil {
		err = os.MkdirAll(to, info.Mode().Perm())
	}
	for _, entry := range entries {
		if name := entry.Name(); err == nil && name != lostAndFound && !slices.Contains(kept, name) {
			err = move(filepath.Join(from, name), filepath.Join(to, name), filepath.Join(below, name))
		}
	}
	if err != nil {
		return err
	}
	_ = syscall.Rmdir(from) // A mount point or a link stays.
	return syncDir(to)
}

func moveFile(from, to string, mode fs.FileMode) error {
	if err := os.Rename(from, to); !errors.Is(err, syscall.EXDEV) {
		return err
	}
	if mode.IsRegular() { // Any other is a socket, a pipe or a link of a process that has ended.
		source, err := os.Open(from)
		if err != nil {
			return err
		}
		defer source.Close()
		if err := FillPrivate(to, func(w io.Writer) error {
			_, err := io.Copy(w, source)
			return err
		}); err != nil {
			return err
		}
	}
	if err := os.Remove(from); err != nil {
		return errors.Join(err, os.RemoveAll(to))
	}
	return nil
}

func moveProcesses(from, to string, kept ...string) error { return move(from, to, "", kept...) }

func moveProcess(from, to Process) error { return move(string(from), string(to), from.Name()) }

func (f Folder) movingFile(s *site.Site, group int) string {
	return f.join("restoring-" + s.GroupName(group))
}

// markMoving says whether the data of the replicas among some processes is being moved.
func (f Folder) markMoving(s *site.Site, addrs []core.Addr, moving bool) (all error) {
	for _, addr := range addrs {
		if addr.Replica == 1 && moving {
			all = errors.Join(all, WritePrivate(f.movingFile(s, addr.Group), nil))
		} else if addr.Replica == 1 {
			all = errors.Join(all, os.Remove(f.movingFile(s, addr.Group)))
		}
	}
	return errors.Join(all, syncDir(string(f)))
}

// CheckMoved refuses any replica among some processes whose data a restore has moved only in part.
func (f Folder) CheckMoved(s *site.Site, addrs ...core.Addr) error {
	for _, addr := range addrs {
		if addr.Replica != 0 && exists(f.movingFile(s, addr.Group)) {
			return fmt.Errorf("a restore of %s has not finished: run `tutti restore` again", s.GroupName(addr.Group))
		}
	}
	return nil
}
