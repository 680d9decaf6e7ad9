package watchdog

import "os"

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

// oomKills returns how many processes the machine has killed for lack of memory.
func oomKills() int { return counter("/proc/vmstat", "oom_kill") }
