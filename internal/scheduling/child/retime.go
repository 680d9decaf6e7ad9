package child

import (
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// Retime needs no new room: a plan leaves seconds between one run's limit and the next start. The bound keeps a
// partner from walking a hold past the jobs that outrank it.
func (b *book) Retime(m *wire.Retime) {
	h := b.find(m.Job, m.Attempt)
	if h == nil || !h.mayMove() || h.Row.Committed == nil {
		return
	}
	claim := h.Row.Committed
	retimed := time.Duration(claim.Retimed + (m.Start - claim.Start))
	switch {
	case claim.Revision != m.Revision || claim.Start == m.Start:
	case retimed.Abs() > core.Slack+b.env.Now().Sub(core.Time(claim.Placed))/core.Parting:
		b.giveUp(h, "the time at its home, or here, has jumped since its start was agreed")
	default:
		claim.Start, claim.Retimed = m.Start, int64(retimed)
		b.lay(h)
		b.layFallback(h)
		b.save(h)
		b.report(h)
	}
}

// sameStart allows for a partner's converting one time twice. Any move gains more.
func sameStart(a, b int64) bool { return time.Duration(a-b).Abs() <= core.MaxOffsetError }
