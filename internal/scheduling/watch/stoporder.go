package watch

import (
	"tutti/internal/contract/core"
	"tutti/internal/scheduling/agent"
)

// A piece that others need has its verdict, and begins its grace, when they do. But it goes on working for them
// until they have ended, or little of that grace is left. Only then does it get its SIGTERM.

// Deferring reports whether the share has been stopped, and its SIGTERM is still put off.
func (w *Watchdog) Deferring() bool { return agent.Deferring(w.state) }

// Unneeded says that no other piece needs this one any more. It follows every order to stop that is not deferred.
func (w *Watchdog) Unneeded() {
	if w.unneeded = true; w.Deferring() {
		w.state.TerminatedAt, w.announced = int64(w.now()), false
		w.signalStop()
	}
}

// terminateBy returns the latest time for the SIGTERM of a share that has its verdict.
func (w *Watchdog) terminateBy() core.Time {
	if w.unneeded {
		return 0
	}
	return agent.TerminateBy(w.order, w.state, min(w.killAt, w.fence.due()))
}

// awaitOthers returns when it must next look.
func (w *Watchdog) awaitOthers() core.Time {
	if due := w.terminateBy(); w.now() < due {
		return min(w.announce(), due)
	}
	w.Unneeded()
	return 0
}

// signalStop lets the share's processes know.
func (w *Watchdog) signalStop() {
	outOfMemory, lastWords := w.kernel.Close() // This comes first, so that a task that we end is never thought to have ended by itself.
	if w.state.OutOfMemory = w.state.Ran && outOfMemory; !w.state.Ready {
		w.state.LastWords = lastWords
	}
	if w.now() < w.fence.due() {
		w.terminate()
	}
}
