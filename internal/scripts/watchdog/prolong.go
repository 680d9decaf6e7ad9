package watchdog

import (
	"tutti/internal/contract/wire"
)

// Prolong leaves a longer limit for the script's watchdog.
func (s *Scripts) Prolong(order *wire.ProlongShare) {
	s.handles[order.Share].tell(&wire.ToAgent{Body: &wire.ToAgent_Prolong{Prolong: order}})
}

// followLimit looks for one whenever it is asked to.
func (w *watchdog) followLimit(asked <-chan struct{}) {
	var had int64
	for range asked {
		if limit := w.findLimit(); limit > had {
			had = limit
			w.events <- func() { w.rules.Prolong(limit) }
		}
	}
}

// findLimit returns the longest that the agent has left, or zero.
func (w *watchdog) findLimit() (limit int64) {
	for _, order := range w.memory.orders() {
		limit = max(limit, order.GetProlong().GetLimit())
	}
	return limit
}
