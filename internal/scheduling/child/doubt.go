package child

import (
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// A hold that has not had go lives on news from the parent. Afterwards its leases see to that.

func (b *book) doubt(m *wire.Doubt) {
	if h := b.find(m.Job, m.Attempt); h != nil && !h.released() {
		b.setDoubt(h, core.Time(m.Until))
	}
}

// doubtAll gives a deadline to each hold that lacks one.
func (b *book) doubtAll(until core.Time) {
	for _, h := range b.standing() {
		if h.doubtUntil == 0 && h.Row.Phase != going {
			b.setDoubt(h, until)
		}
	}
}

// setDoubt has a hold given up at a time, or not at all if that is zero.
func (b *book) setDoubt(h *hold, until core.Time) {
	h.doubtUntil = until
	if until == 0 {
		b.timers.Stop(&h.doubt)
		return
	}
	b.timers.Set(&h.doubt, until, func() { b.expire(h, "a partner's cluster was out of reach for too long") })
}

func (b *book) expireAll(reason string) {
	for _, h := range b.standing() {
		b.expire(h, reason)
	}
}

func (b *book) expire(h *hold, reason string) {
	if h.Row.Phase < going {
		b.giveUp(h, reason)
	}
}
