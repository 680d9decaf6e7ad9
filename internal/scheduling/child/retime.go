package child

import (
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/uplink"
)

// Retime needs no new room: a plan leaves seconds between one run's limit and the next start.
func (b *book) Retime(m *wire.Retime) {
	h := b.find(m.Job, m.Attempt)
	if h == nil || !h.mayMove() || h.Row.Committed == nil {
		return
	}
	claim := h.Row.Committed
	retimed := time.Duration(claim.Retimed + (m.Start - claim.Start))
	switch jumped := uplink.Jumped(retimed, b.env.Now().Sub(core.Time(claim.Placed))); {
	case claim.Revision != m.Revision || claim.Start == m.Start:
	case jumped != "":
		b.giveUp(h, jumped)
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
