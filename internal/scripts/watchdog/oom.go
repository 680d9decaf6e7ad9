package watchdog

import (
	"os"
	"path/filepath"
	"slices"

	"tutti/internal/contract/wire"

	"github.com/prometheus/procfs"
)

// When memory runs out, Linux kills the largest process. Beside a job's many small ones that is the
// agent or the watchdog, and the job would then run again, for a failed node. So a job's processes go first.
const killFirst, killAsUsual = "1000", "0"

// An oomScore adjusts this process's place in that order. It must be opened before a change of user.
type oomScore struct{ file *os.File }

func openOOMScore() oomScore {
	file, _ := os.OpenFile("/proc/self/oom_score_adj", os.O_WRONLY, 0) // Without it, the order is by size.
	return oomScore{file}
}

// set must follow the change of user, since only root could undo what root has set.
func (s oomScore) set(score string) {
	_, _ = s.file.WriteString(score) // A container may have a floor of its own.
}

// oomCounter returns the file that counts kills for lack of memory, in the smallest
// control group around this process that has one. The machine's counts every neighbour's too.
func oomCounter() string {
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

// watchOOM returns what reports whether there has been such a kill since.
func watchOOM(order *wire.StartShare, group cgroup) func() bool {
	file := group.file("memory.events")
	if order.Setting.GetSlices() == nil {
		file = oomCounter()
	}
	before := counter(file, "oom_kill")
	return func() bool { return counter(file, "oom_kill") > before }
}
