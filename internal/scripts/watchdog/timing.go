package watchdog

import (
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scripts/step"
)

// ShareTiming implements watch.Peers.
func (w *watchdog) ShareTiming(own func() *wire.Timing, hear func(*wire.Timing, core.Time), done func(all bool)) {
	go func() {
		roster := &wire.Roster{}
		if len(w.order.Setting.Cpus) > len(w.order.Nodes) {
			roster = findRoster(w.folder, w.memory)
		}
		all := step.ShareTiming(w.order, roster, own, func(answer *wire.Timing) {
			at := Now()
			w.events <- func() { hear(answer, at) }
		})
		w.events <- func() { done(all) }
	}()
}

// compare is the other end of such a call.
func (w *watchdog) compare(script *wire.Timing) *wire.Timing {
	heard, answer := Now(), make(chan *wire.Timing)
	w.events <- func() { answer <- w.rules.Compare(script, heard) }
	return <-answer
}
