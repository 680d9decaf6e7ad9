// Package lineage finds the processes below or above one, without reading all of the machine's.
package lineage

import (
	"fmt"
	"os"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
)

// most is how many processes are followed, so that those that keep forking cannot lead a search on for ever.
const most = 4096

// Below lists a process's descendants, parents first, if the kernel keeps lists of children.
// It may miss any while one of them starts or ends.
func Below(pid int) (pids []int, known bool) {
	if _, err := os.Stat("/proc/thread-self/children"); err != nil {
		return nil, false
	}
	pids, seen := []int{pid}, map[int]bool{pid: true}
	for i := 0; i < len(pids) && i < most; i++ {
		dir := fmt.Sprintf("/proc/%d/task/", pids[i])
		threads, _ := os.ReadDir(dir) // A process that has ended has none.
		for _, thread := range threads {
			children, _ := os.ReadFile(dir + thread.Name() + "/children") // A thread that has ended has none.
			for word := range strings.FieldsSeq(string(children)) {
				if child, _ := strconv.Atoi(word); !seen[child] { // The kernel wrote it.
					pids, seen[child] = append(pids, child), true
				}
			}
		}
	}
	return pids[1:], true
}

// IsAbove reports whether this process descends from one with this id, which has this user's rights.
func IsAbove(pid int, user uint32) bool {
	for above := os.Getppid(); above > 0; {
		p, err := procfs.NewProc(above)
		if err != nil {
			return false
		}
		if above == pid {
			status, err := p.NewStatus()
			return err == nil && status.UIDs[1] == uint64(user)
		}
		stat, _ := p.Stat() // One that has ended has no parent.
		above = stat.PPID
	}
	return false
}
