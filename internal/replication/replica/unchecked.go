package replica

import (
	"time"

	"tutti/internal/contract/core"
)

// waitPoll is how often a scheduler that may not start is told how long it has waited.
const waitPoll = 250 * time.Millisecond

// awaitClock reports whether a loaded scheduler must wait for site time. What it changes meanwhile is saved.
func (h *host) awaitClock() (waits bool) {
	r := h.replica
	waits = !r.clock.Ready()
	if waiter, ok := h.scheduler.(core.Waiter); ok && (waits || h.waited) {
		h.waited = true
		waiter.Wait(r.config.World.Mono().Sub(r.firstLed))
		h.seal()
	}
	return waits
}
