package bridge

import (
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/uplink"
)

// driftOf is how far a part's start may drift, either way, within its reservation.
func driftOf(spec *wire.Part) time.Duration {
	if crosses(spec) {
		return 10 * time.Second
	}
	return 0
}

// crosses reports whether a part's workflow may span sites.
func crosses(spec *wire.Part) bool { return spec.Order != nil }

// Retime moves only the start. Its reservation follows after a scan, if it must.
func (b *book) Retime(m *wire.Retime) {
	h := b.find(m.Job, m.Attempt)
	if h == nil || h.row.Committed == nil || h.row.Phase >= going || h.near() || h.row.Committed.Revision != m.Revision || h.row.Committed.Start == m.Start {
		return
	}
	claim := h.row.Committed
	retimed := claim.Retimed + m.Start - claim.Start
	if why := uplink.Jumped(time.Duration(retimed), b.env.Now().Sub(core.Time(claim.Placed))); why != "" && time.Duration(retimed).Abs() > driftOf(h.row.Part) {
		b.giveUp(h, why)
		return
	}
	claim.Start, claim.Retimed = m.Start, retimed
	h.save()
	b.wake(h)
}

// outgrown reports whether the start has drifted further than its reservation allows. Pilots can start early at no cost.
func (h *hold) outgrown() bool {
	claim, spec := h.row.Committed, h.row.Part
	if claim.Retimed == 0 {
		return false
	}
	slip := h.view.spanFor(spec, h.start()).until.Sub(core.Time(claim.Reservation.Until))
	return slip > driftOf(spec) || slip < -driftOf(spec) && h.row.Phase == placed
}

// crowded reports whether a part must wait for one of the holds to go. Guests leave half of them to the site's own workflows,
// and no partner gets another once it has as many as are left to the others.
func (b *book) crowded(spec *wire.Part) bool {
	left, its := maxHolds/2, 0
	for _, h := range b.standing { //nolint:gocritic // a count
		if crosses(h.row.Part) {
			left--
		}
		if spec.Home != 0 && h.row.Part.Home == spec.Home {
			its++
		}
	}
	return len(b.standing) >= maxHolds || crosses(spec) && its >= left
}
