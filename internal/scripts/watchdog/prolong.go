package watchdog

import (
	"tutti/internal/contract/wire"
)

// limitFile is written by the agent, with the latest limit.
const limitFile = "limit"

// Prolong leaves a longer limit for the script's watchdog.
func (s *Scripts) Prolong(order *wire.ProlongShare) {
	s.handles[order.Share].leave(limitFile, order, &wire.ToAgent{Body: &wire.ToAgent_Prolong{Prolong: order}})
}

// followLimit looks for one whenever it is asked to. It has a goroutine of its own, since a slow disk must not delay a kill.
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
func (w *watchdog) findLimit() int64 {
	left := &wire.ProlongShare{}
	_ = w.folder.read(limitFile, left) // There is seldom one.
	for _, order := range w.memory.orders() {
		left.Limit = max(left.Limit, order.GetProlong().GetLimit())
	}
	return left.Limit
}
