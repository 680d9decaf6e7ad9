package hosting

import (
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
)

// A partner's orders take turns by their effort, of which it has so much in a second, and may save up one second's.
// Most count for 1. A flood therefore delays only the partner's own orders. If too many wait, its links open afresh.
const (
	effortPerSecond = 5000
	// These are added for a new guest, for an answer that may take a whole plan, and for so much core.Weight.
	guestEffort  = 9
	planEffort   = 99
	weightInUnit = 4096
	effortInPass = 512

	mostWaiting       = 1 << 18
	mostWaitingWeight = 128 << 20
)

const unitOfEffort = time.Second / effortPerSecond

// An inbox has the orders that wait for their turn.
type inbox struct {
	line   []waiting
	weight int
	// paidUntil is when the effort that has been spent will have been earned.
	paidUntil core.Time
	next      timers.Timer
}

type waiting struct {
	order  *wire.Order
	weight int
}

func (in *inbox) clear() { in.line, in.weight = nil, 0 }

// Order takes a home's order.
func (h *Host) Order(partner int, m *wire.Order) {
	o := h.home(partner)
	in := &o.inbox
	if !o.linkNamed(m.Cluster).takes(m) {
		return
	}
	weight := core.Weight(m)
	in.line, in.weight = append(in.line, waiting{m, weight}), in.weight+weight
	if len(in.line) > mostWaiting || in.weight > mostWaitingWeight {
		in.clear()
		for _, l := range o.links {
			l.reopen()
		}
	} else if !in.next.Pending() {
		h.timers.Set(&in.next, h.env.Now(), o.takeOrders)
	}
}

func (o *home) takeOrders() {
	in, now := &o.inbox, o.env.Now()
	in.paidUntil = max(in.paidUntil, now.Add(-time.Second))
	until := min(now, in.paidUntil.Add(effortInPass*unitOfEffort))
	for len(in.line) > 0 && in.paidUntil <= until {
		first := in.line[0]
		in.line[0], in.line, in.weight = waiting{}, in.line[1:], in.weight-first.weight
		o.spend(1 + first.weight/weightInUnit)
		if l := o.linkNamed(first.order.Cluster); l.takes(first.order) {
			l.obey(first.order.Order)
		}
	}
	if len(in.line) > 0 {
		o.timers.Set(&in.next, max(in.paidUntil, now.Add(unitOfEffort)), o.takeOrders)
	}
}

func (o *home) spend(effort int) {
	if !o.env.Faultless() {
		o.inbox.paidUntil = o.inbox.paidUntil.Add(time.Duration(effort) * unitOfEffort)
	}
}
