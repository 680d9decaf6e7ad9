package step

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"github.com/prometheus/procfs"
)

// ErrOutOfMemory is a step's own failure, and no loss of its node. Tasks inherit their place in the kernel's
// order of kills, so their supervisor stands as early in it as they do while it starts them.
var ErrOutOfMemory = errors.New("out of memory: the process above its tasks was killed")

// An OOMWatch reports whether a process has been killed for lack of memory since the watch was made.
type OOMWatch func() bool

// WatchOOM watches a file that counts such kills.
func WatchOOM(file string) OOMWatch {
	before := Counter(file, "oom_kill")
	return func() bool { return Counter(file, "oom_kill") > before }
}

// Explains reports whether such a kill accounts for a process's end.
func (w OOMWatch) Explains(end *os.ProcessState) bool {
	status, _ := end.Sys().(syscall.WaitStatus)
	return status.Signal() == syscall.SIGKILL && w()
}

// OOMCounter returns the file that counts kills for lack of memory, in the smallest
// control group around this process that has one. The machine's counts every neighbour's too.
var OOMCounter = sync.OnceValue(findOOMCounter)

func findOOMCounter() string {
	self, _ := procfs.Self()
	groups, _ := self.Cgroups() // Without them, there is still the machine's.
	for _, group := range groups {
		mount, name := "/sys/fs/cgroup", "memory.events"
		if slices.Contains(group.Controllers, "memory") {
			mount, name = "/sys/fs/cgroup/memory", "memory.oom_control"
		} else if group.HierarchyID != 0 {
			continue
		}
		for dir := filepath.Join(mount, group.Path); len(dir) >= len(mount); dir = filepath.Dir(dir) {
			if _, err := os.Stat(filepath.Join(dir, name)); err == nil {
				return filepath.Join(dir, name)
			}
		}
	}
	return "/proc/vmstat"
}

// Counter returns one of the counts in a file of the kernel's, or zero.
func Counter(file, name string) (count int) {
	text, _ := os.ReadFile(file) // Its readers can do without it.
	_, rest, _ := bytes.Cut(text, []byte("\n"+name+" "))
	_, _ = fmt.Sscan(string(rest), &count) // The same.
	return count
}
