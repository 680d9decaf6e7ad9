package watchdog

import (
	"errors"
	"fmt"
	"hash/crc64"
	"hash/fnv"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"tutti/internal/contract/wire"
	"tutti/internal/scripts/jobenv"
)

// A folder that a user has made in the /tmp of other machines is missed with the same error as a mount.
// But users mount nothing, and cannot write everywhere. So a rehearsal also looks at where its paths lie.

// maxLinks is how many the kernel follows in one path.
const maxLinks = 40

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
		if usersMayChange(path) {
			return true
		}
	}
	return false
}

// lastFound returns the real name of the last thing that exists on the way to a path.
func lastFound(path string) string {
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

// turnsTo returns the places on the way to some paths at which a user has put a link, or could put one and nothing is.
func turnsTo(paths []string) (turns []*wire.Checked_Turn) {
	for _, path := range paths {
		dir, rest := "/", strings.Split(path, "/")
		for links := 0; len(rest) > 0 && links < maxLinks; {
			place := filepath.Join(dir, rest[0])
			target, err := os.Readlink(place)
			if rest = rest[1:]; errors.Is(err, unix.EINVAL) {
				dir = place
				continue
			}
			if usersMayChange(dir) {
				turns = append(turns, &wire.Checked_Turn{Place: digestOf(place), Target: digestOf(target)})
			}
			if err != nil {
				break
			}
			if links, rest = links+1, append(strings.Split(target, "/"), rest...); filepath.IsAbs(target) {
				dir = "/"
			}
		}
	}
	return turns
}

func usersMayChange(path string) bool {
	return status(path).Uid != 0 || unix.Access(path, unix.W_OK) == nil
}

// digestOf returns zero for no text.
func digestOf(text string) uint64 { return crc64.Checksum([]byte(text), crc64.MakeTable(crc64.ECMA)) }
