package jobenv

import (
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"tutti/api/tuttiv1"
)

// Identify returns the identity of an open file, or none.
func Identify(fd int) []*tuttiv1.FileIdentity {
	if own := identify(fd, "", unix.AT_EMPTY_PATH); own != nil {
		return []*tuttiv1.FileIdentity{own}
	}
	return nil
}

// ownDisks are the file systems that only one machine can mount. The last is ZFS.
var ownDisks = []uint32{
	unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.F2FS_SUPER_MAGIC, unix.TMPFS_MAGIC, unix.RAMFS_MAGIC, unix.OVERLAYFS_SUPER_MAGIC, 0x2fc12fc1,
}

// IdentifyPath returns the identity of the folder at a path, or nil.
func IdentifyPath(path string) *tuttiv1.FileIdentity {
	own, disk := identify(unix.AT_FDCWD, path, 0), unix.Statfs_t{}
	if own != nil {
		own.Shared = unix.Statfs(path, &disk) != nil || !slices.Contains(ownDisks, uint32(disk.Type))
	}
	return own
}

// IsAmong reports whether a path here leads to one of some files, and whether it leads to any that can be identified.
func IsAmong(path string, files []*tuttiv1.FileIdentity) (is, found bool) {
	own := identify(unix.AT_FDCWD, path, 0)
	return own != nil && slices.ContainsFunc(files, func(file *tuttiv1.FileIdentity) bool {
		// A file server may know of a birth that its clients are not told.
		return file.Inode == own.Inode && (file.Born == own.Born || file.Born == 0 || own.Born == 0)
	}), own != nil
}

func identify(dir int, path string, flags int) *tuttiv1.FileIdentity {
	var full unix.Statx_t
	if unix.Statx(dir, path, flags, unix.STATX_INO|unix.STATX_BTIME, &full) == nil && full.Mask&unix.STATX_BTIME != 0 {
		return &tuttiv1.FileIdentity{Inode: full.Ino, Born: time.Unix(full.Btime.Sec, int64(full.Btime.Nsec)).UnixNano()}
	}
	var plain unix.Stat_t
	if unix.Fstatat(dir, path, &plain, flags) != nil {
		return nil
	}
	return &tuttiv1.FileIdentity{Inode: plain.Ino}
}
