package watchdog

import (
	"os"
	"sync"

	"tutti/internal/contract/wire"
	"tutti/internal/scripts/step"
)

// oomScore adjusts this process's place in the order of kills. A change of user forbids opening it, so becomeOwner does that first.
var oomScore = sync.OnceValue(func() *os.File {
	file, _ := os.OpenFile("/proc/self/oom_score_adj", os.O_WRONLY, 0) // Without it, the order is by size.
	return file
})

// dieFirst puts this process at the head of that order, with all that it starts until that is undone. When memory runs out,
// Linux kills the largest process. Beside a job's many small ones that is the agent or the watchdog, and the job would
// then run again, for a failed node. It must follow the change of user, since only root could undo what root has set.
func dieFirst() (undo func()) {
	set := func(score string) {
		_, _ = oomScore().WriteString(score) // A container may have a floor of its own.
	}
	set("1000")
	return func() { set("0") }
}

func watchOOM(order *wire.StartShare, group cgroup) step.OOMWatch {
	if order.Setting.GetSlices() == nil {
		return step.WatchOOM(step.OOMCounter())
	}
	return step.WatchOOM(group.file("memory.events"))
}
