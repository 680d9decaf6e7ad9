package watchdog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// checkProgram refuses a program that another user could change, or put another in the place of.
func checkProgram(path string) error {
	if _, err := os.Stat(path); err != nil {
		return fmt.Errorf("cannot find %s: %w", path, rootCause(err))
	}
	if err := checkWay(path); err != nil {
		return fmt.Errorf("%s was not run, since %w", path, err)
	}
	return nil
}

// checkWay checks every folder and link that the kernel passes on its way to a file, and then the file.
func checkWay(path string) error {
	const mostLinks = 40
	at, ahead := "/", strings.Split(path, "/")
	for links := 0; len(ahead) > 0; {
		name := filepath.Join(at, ahead[0])
		ahead = ahead[1:]
		if err := checkWriters(name); err != nil {
			return err
		}
		target, err := os.Readlink(name)
		switch {
		case errors.Is(err, unix.EINVAL):
			at = name
			continue
		case err != nil:
			return err
		case links == mostLinks:
			return unix.ELOOP
		case filepath.IsAbs(target):
			at = "/"
		}
		links, ahead = links+1, append(strings.Split(target, "/"), ahead...)
	}
	return nil
}

func checkWriters(name string) error {
	var file unix.Stat_t
	if err := unix.Lstat(name, &file); err != nil {
		return &os.PathError{Op: "lstat", Path: name, Err: err}
	}
	kind := file.Mode & unix.S_IFMT
	switch {
	case !trusted(file.Uid, os.Geteuid()):
		return fmt.Errorf("%s belongs to user %d", name, file.Uid)
	case kind == unix.S_IFLNK, kind == unix.S_IFDIR && file.Mode&unix.S_ISVTX != 0:
		return nil // Nobody can replace what is ours in a sticky folder.
	case file.Mode&unix.S_IWOTH != 0:
		return fmt.Errorf("anyone may write %s", name)
	case file.Mode&unix.S_IWGRP == 0:
		return nil // That bit is also the most that an ACL can grant.
	case !trusted(file.Gid, os.Getegid()):
		return fmt.Errorf("group %d may write %s", file.Gid, name)
	}
	return checkACL(name)
}

func trusted(id uint32, own int) bool { return id == 0 || int(id) == own }

// The kernel gives an ACL as a version, and then entries of a tag, rights and an id.
const (
	aclAttribute        = "system.posix_acl_access"
	aclHeader, aclEntry = 4, 8
	aclUser, aclGroup   = 2, 8
)

func checkACL(name string) error {
	acl := make([]byte, 64<<10)
	size, err := unix.Lgetxattr(name, aclAttribute, acl)
	if errors.Is(err, unix.ENODATA) || errors.Is(err, unix.ENOTSUP) {
		return nil
	} else if err != nil {
		return &os.PathError{Op: "getxattr", Path: name, Err: err}
	}
	for entry := range slices.Chunk(acl[min(aclHeader, size):size], aclEntry) {
		tag, rights, id := binary.LittleEndian.Uint16(entry), binary.LittleEndian.Uint16(entry[2:]), binary.LittleEndian.Uint32(entry[4:])
		switch {
		case rights&unix.W_OK == 0:
		case tag == aclUser && !trusted(id, os.Geteuid()):
			return fmt.Errorf("user %d may write %s, by its ACL", id, name)
		case tag == aclGroup && !trusted(id, os.Getegid()):
			return fmt.Errorf("group %d may write %s, by its ACL", id, name)
		}
	}
	return nil
}
