package bridge

import "tutti/internal/contract/core"

// A start that is brought forward at the gate has only seconds to spare, so an outage may
// make it fail. The parent then asks for the old start again, which needs the same nodes.

// A spare is a reservation that outlasts its attempt. A new leader does not keep it.
type spare struct {
	label string
	until core.Time
}

// spare keeps the reservation of a hold that is being given up, if the parent may ask for it.
func (b *book) spare(h *hold) {
	if h.fallback != nil && h.row.Committed.GetReservation() != nil {
		b.spared[h.id.Job] = spare{h.label(h.row.Committed.Reservation), core.Time(h.fallback.Until)}
	}
}

func (b *book) Settle(job uint64) {
	if h := b.standing[job]; h != nil {
		h.fallback = nil
	}
	delete(b.spared, job)
	b.changed = true
}
