package watchdog

import (
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// The kernel does not say when a process exited. So while a watchdog has stalled, its agent looks at the script,
// and leaves a window in sightingFile. That opens when it was last seen to run, and closes when it was first seen not to.
const sightingFile = "sighting"

// sightScript is the agent's side.
func (w *handle) sightScript() {
	w.scripts.mu.Lock()
	stalled := w.posted.GetStalled() != 0 && w.posted.Stopped == 0
	w.scripts.mu.Unlock()
	if !stalled || standsBy(w.spec.Order) {
		return
	}
	pid, seen, before := int(w.read().Script), w.folder.sighting(), Now()
	if pid == 0 || seen.Closes != 0 {
		return
	}
	if script, err := statOf(pid); err != nil {
		return // Only the watchdog reaps it, so that has woken.
	} else if script.dead() {
		seen.Closes = int64(Now())
	} else {
		seen.Opens = int64(before)
	}
	_ = w.folder.write(sightingFile, seen, false) // Without it, the script has the benefit of the doubt.
}

func (f folder) sighting() *wire.Window {
	seen := &wire.Window{}
	_ = f.read(sightingFile, seen) // The agent may have been away too.
	return seen
}

// SetDeadline implements watch.Kernel. It is for when the agent is away too.
func (w *watchdog) SetDeadline(at core.Time) { w.finishLine.moveTo(at) }

// Sighting implements watch.Kernel.
func (w *watchdog) Sighting() (seen *wire.Window, limit int64) {
	seen = w.folder.sighting()
	seen.Opens = max(seen.Opens, int64(w.finishLine.outlasted()))
	return seen, w.findLimit()
}
