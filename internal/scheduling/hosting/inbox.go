package hosting

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/crossing"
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
	line line
	// paidUntil is when the effort that has been spent will have been earned.
	paidUntil core.Time
	next      timers.Timer
}

func (in *inbox) clear() { in.line = line{} }

// Order takes a home's order.
func (h *Host) Order(partner int, m *wire.Order) {
	o := h.home(partner)
	in, to := &o.inbox, o.linkNamed(m.Cluster)
	if !to.takes(m) {
		return
	}
	if m.Order.GetAims() != nil {
		to.enqueueAims(m)
	} else {
		job, part, pressing := to.subjectOf(m.Order)
		to.enqueue(m, job, cmp.Or(to.userOf(job), o.users[part.GetUser()].GetTheirs()), pressing)
	}
	if in.line.count > mostWaiting || in.line.weight > mostWaitingWeight {
		in.clear()
		for _, l := range o.links {
			l.reopen()
		}
	} else if !in.next.Pending() {
		h.timers.Set(&in.next, h.env.Now(), o.takeOrders)
	}
}

// subjectOf returns the id at home that an order is about, and any part that it has. It is pressing if a start or a run may depend on it.
func (l *link) subjectOf(sent *wire.ToChild) (job uint64, part *wire.Part, pressing bool) {
	if sent.GetBody() == nil {
		return 0, nil, false
	}
	switch m := crossing.Body(sent).(type) {
	case interface{ GetPart() *wire.Part }:
		part = m.GetPart()
		g := l.guests[owner(part.GetJob())]
		return part.GetJob(), part, g != nil && (sent.GetHold() != nil || sent.GetAsk() != nil && g.bound() != 0)
	case interface{ GetJob() uint64 }:
		_, pressing = m.(aboutAttempt)
		g := l.guests[owner(m.GetJob())]
		return m.GetJob(), nil, pressing && g != nil && (len(g.attempts) > 0 || sent.GetRank() == nil)
	}
	return 0, nil, false
}

// userOf returns whose an id at home is, if it is a guest's or an order about it waits.
func (l *link) userOf(job uint64) string {
	if earlier := l.inbox.line.byGuest[guestKey{l, owner(job)}]; earlier != nil {
		return earlier[0].user
	} else if g := l.guests[owner(job)]; g != nil {
		return g.row.HomeUser
	}
	return ""
}

func (l *link) enqueue(m *wire.Order, job uint64, user string, pressing bool) {
	l.inbox.line.add(&waiting{order: m, guest: guestKey{l, owner(job)}, user: user, came: l.env.Now(), weight: core.Weight(m)}, pressing)
}

// enqueueAims puts each user's among that user's other orders. The number follows them all.
func (l *link) enqueueAims(m *wire.Order) {
	enqueue := func(user string, aims *wire.Aims) {
		l.enqueue(&wire.Order{Cluster: m.Cluster, Opening: m.Opening, Order: &wire.ToChild{Body: &wire.ToChild_Aims{Aims: aims}}}, 0, user, false)
	}
	byUser := map[string][]*wire.Aim{}
	for _, aim := range m.Order.GetAims().Parts {
		user := l.userOf(aim.GetJob())
		byUser[user] = append(byUser[user], aim)
	}
	for _, user := range slices.Sorted(maps.Keys(byUser)) {
		enqueue(user, &wire.Aims{Parts: byUser[user]})
	}
	enqueue("", &wire.Aims{Number: m.Order.GetAims().Number})
}

func (o *home) takeOrders() {
	in, now := &o.inbox, o.env.Now()
	in.paidUntil = max(in.paidUntil, now.Add(-time.Second))
	until := min(now, in.paidUntil.Add(effortInPass*unitOfEffort))
	for in.line.count > 0 && in.paidUntil <= until {
		m, weight := in.line.take(now)
		o.spend(1 + weight/weightInUnit)
		if l := o.linkNamed(m.Cluster); l.takes(m) {
			l.tendFirst(m.Order)
			l.obey(m.Order)
		}
	}
	if in.line.count > 0 {
		o.timers.Set(&in.next, max(in.paidUntil, now.Add(unitOfEffort)), o.takeOrders)
	}
}

func (o *home) spend(effort int) {
	if !o.env.Faultless() {
		o.inbox.paidUntil = o.inbox.paidUntil.Add(time.Duration(effort) * unitOfEffort)
	}
}
