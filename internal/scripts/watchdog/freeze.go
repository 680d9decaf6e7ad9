package watchdog

import (
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/scheduling/jobspec"
)

// With no control group a freeze is a SIGSTOP, which anyone's SIGCONT undoes. The end of a machine's pause does that
// once. But something that does it again and again, as a CPU limiter does, would have the attempt work beside the next.
const (
	// mostEscapes is how often a script may be found to have gone on. Finds within escapeGap count as one.
	mostEscapes = 2
	escapeGap   = 100 * time.Millisecond
	// closeWatch is for how long after its freeze, or an escape, it is looked at without a pause.
	closeWatch = 2 * time.Second
)

// A freezeLog follows one freeze of a script, until its thaw.
type freezeLog struct {
	escapes int
	// since is when it began, or the last escape was counted.
	since core.Time
}

// Freeze implements watch.Processes.
func (w *watchdog) Freeze() (all, spoiled bool) {
	f, task := &w.freezeLog, w.order.Task
	all = w.tree.freeze()
	if now := Now(); f.since == 0 {
		f.since = now
	} else if w.tree.wentOn && now.Sub(f.since) >= escapeGap {
		f.escapes, f.since = f.escapes+1, now
	}
	w.tree.wentOn = false
	mayRunAgain := !task.NoRequeue || jobspec.Outlives(task.OnNodeLoss)
	return all && Now().Sub(f.since) >= closeWatch, w.tree.noticed || mayRunAgain && f.escapes > mostEscapes
}

// Thaw implements watch.Processes.
func (w *watchdog) Thaw() {
	w.freezeLog = freezeLog{}
	w.tree.thaw()
}
