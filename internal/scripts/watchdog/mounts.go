package watchdog

import (
	"errors"
	"fmt"
	"hash/fnv"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"tutti/internal/scripts/jobenv"
)

// A folder that a user has made in the /tmp of other machines is missed with the same error as a mount.
// But users mount nothing, and cannot write everywhere. So a rehearsal also looks at where its paths lie.

// mountsUnder is a digest of where each path's file system is mounted, and of its kind.
func mountsUnder(paths []string) uint64 {
	digest := fnv.New64a()
	for _, path := range paths {
		var disk syscall.Statfs_t
		top := lastFound(path)
		_ = syscall.Statfs(top, &disk) // One that will not say is of a kind of its own.
		for own := status(top).Dev; top != "/" && status(filepath.Dir(top)).Dev == own; {
			top = filepath.Dir(top)
		}
		fmt.Fprintln(digest, top, disk.Type)
	}
	return digest.Sum64()
}

// usersDoing reports whether a user could have brought about an error at a path.
func usersDoing(err error, path string) bool {
	errno, _ := errors.AsType[syscall.Errno](err)
	ofPaths := []syscall.Errno{unix.ENOENT, unix.EACCES, unix.ENOTDIR, unix.EISDIR, unix.ELOOP, unix.ETXTBSY}
	if errors.Is(err, errUnsaved) || !slices.Contains(ofPaths, errno) {
		return errno == unix.EDQUOT
	}
	for path = lastFound(path); path != "/"; path = filepath.Dir(path) {
		if status(path).Uid != 0 || unix.Access(path, unix.W_OK) == nil {
			return true
		}
	}
	return false
}

// lastFound returns the real name of the last thing that exists on the way to a path.
func lastFound(path string) string {
	const maxLinks = 40
	path = jobenv.Within("/", path)
	for links := 0; path != "/"; links++ {
		if found, err := filepath.EvalSymlinks(path); err == nil {
			return found
		}
		target, err := os.Readlink(path)
		if path = filepath.Dir(path); err == nil && links < maxLinks {
			path = jobenv.Within(path, target)
		}
	}
	return path
}

func status(path string) (info syscall.Stat_t) {
	_ = syscall.Stat(path, &info) // What has just gone is root's, and on no device.
	return info
}
