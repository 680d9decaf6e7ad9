package watchdog

import (
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// The kernel does not say when a process exited. So while a watchdog has stalled, its agent looks at the script,
// and notes in the watchdog's memory when it was last seen to run, and when it was first seen not to.

// sightScript is the agent's side.
func (w *handle) sightScript() {
	w.scripts.mu.Lock()
	stalled := w.posted.GetStalled() != 0 && w.posted.Stopped == 0
	w.scripts.mu.Unlock()
	if !stalled || standsBy(w.spec.Order) {
		return
	}
	pid, seen, before := int(w.read().Script), w.vitals(), Now()
	if pid == 0 || seen.get(scriptSeenEnded) != 0 {
		return
	}
	if script, err := statOf(pid); err != nil {
		return // Only the watchdog reaps it, so that has woken.
	} else if script.dead() {
		seen.set(scriptSeenEnded, Now())
	} else {
		seen.set(scriptSeenRunning, before)
	}
}

func (v vitals) sighting() *wire.Window {
	return &wire.Window{Opens: int64(v.get(scriptSeenRunning)), Closes: int64(v.get(scriptSeenEnded))}
}

// SetDeadline implements watch.Kernel. It is for when the agent is away too.
func (w *watchdog) SetDeadline(at core.Time) { w.finishLine.moveTo(at) }

// Sighting implements watch.Kernel.
func (w *watchdog) Sighting() (seen *wire.Window, limit int64) {
	seen = w.memory.vitals.sighting()
	seen.Opens = max(seen.Opens, int64(w.finishLine.outlasted()))
	return seen, w.findLimit()
}
