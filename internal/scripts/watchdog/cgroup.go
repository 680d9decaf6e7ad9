package watchdog

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// A cgroup is the folder of a control group of version 2. The empty one stands for
// none: it has no process, and nothing that is done to it has any effect.
type cgroup string

// delegatedCgroup returns this process's own control group, if that is delegated.
func delegatedCgroup() cgroup {
	if own := cgroupOf(os.Getpid()); own.delegated() {
		return own
	}
	return ""
}

// delegated reports whether the service manager has marked the group so, and the kernel can kill one. No other is Tutti's to change.
func (c cgroup) delegated() bool {
	marked := slices.ContainsFunc([]string{"trusted.delegate", "user.delegate"}, func(name string) bool {
		value := make([]byte, 1)
		_, err := unix.Getxattr(string(c), name, value)
		return err == nil && value[0] == '1'
	})
	return marked && unix.Access(string(c), unix.W_OK) == nil && unix.Access(c.file("cgroup.kill"), unix.F_OK) == nil
}

// cgroupOf returns the control group of a process, if that can be found.
func cgroupOf(pid int) cgroup {
	mounts, _ := procfs.GetMounts() // Without them, it is not found.
	path := cgroupPath(pid)
	for _, mount := range mounts {
		if rest, err := filepath.Rel(mount.Root, path); mount.FSType == "cgroup2" && err == nil && filepath.IsLocal(rest) {
			return cgroup(filepath.Join(mount.MountPoint, rest))
		}
	}
	return ""
}

// cgroupPath returns a process's place in the hierarchy, wherever that is mounted.
func cgroupPath(pid int) string {
	p, err := procfs.NewProc(pid)
	if err != nil {
		return ""
	}
	groups, _ := p.Cgroups() // One that has just ended has none.
	for _, group := range groups {
		if group.HierarchyID == 0 {
			return group.Path
		}
	}
	return ""
}

func (c cgroup) file(name string) string {
	if c == "" {
		return ""
	}
	return filepath.Join(string(c), name)
}

// child names a group below this one.
func (c cgroup) child(name string) cgroup { return cgroup(c.file(name)) }

// join makes the group if it must, and moves this process into it. To start a process
// there would need clone3, which containers and service managers may forbid.
func (c cgroup) join() error {
	if c == "" {
		return nil
	}
	made := os.Mkdir(string(c), 0o755)
	if errors.Is(made, fs.ErrExist) {
		made = nil
	}
	if err := cmp.Or(made, os.WriteFile(c.file("cgroup.procs"), []byte("0"), 0)); err != nil {
		return fmt.Errorf("%w: %w", errNoGroup, rootCause(err))
	}
	return nil
}

// has reports whether a process is in the group or below it. The group's name must be unique.
func (c cgroup) has(pid int) bool {
	return c != "" && slices.Contains(strings.Split(cgroupPath(pid), "/"), filepath.Base(string(c)))
}

func (c cgroup) kill() { c.set("cgroup.kill", "1") }

// freeze reports whether every process in the group has stopped.
func (c cgroup) freeze() (frozen bool) {
	c.set("cgroup.freeze", "1")
	return c.says("frozen 1")
}

func (c cgroup) thaw() { c.set("cgroup.freeze", "0") }

// remove kills what is in the group, and removes it once it is empty.
func (c cgroup) remove() {
	for ; !c.says("populated 0"); time.Sleep(killRetry) {
		c.kill()
	}
	c.removeEmpty()
}

func (c cgroup) removeEmpty() {
	entries, _ := os.ReadDir(string(c)) // It may never have been made.
	for _, entry := range entries {
		if entry.IsDir() {
			c.child(entry.Name()).removeEmpty()
		}
	}
	_ = syscall.Rmdir(string(c)) // An empty group that is left behind harms nothing.
}

func (c cgroup) set(name, value string) {
	_ = os.WriteFile(c.file(name), []byte(value), 0) // The group's events say whether it worked.
}

// says reports whether the group's events have a line. A group that does not exist has any.
func (c cgroup) says(line string) bool {
	events, err := os.ReadFile(c.file("cgroup.events"))
	return errors.Is(err, fs.ErrNotExist) || slices.Contains(strings.Split(string(events), "\n"), line)
}
