package partners

import (
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
)

// Orders wait for their turn in package hosting. All else that a partner sends is taken at once, and has a price in time, of which
// the partner may save up mostSaved. If that runs out it has no session for shunFor, and then starts afresh like any that was away.
const (
	messagePrice = 20 * time.Microsecond
	weightPrice  = 50 * time.Nanosecond
	// An inventory is compared with every active workflow, and terms with the partnership's whole row.
	inventoryPrice = 5 * time.Millisecond
	termsPrice     = 50 * time.Millisecond

	mostSaved = 4 * time.Second
	shunFor   = 5 * time.Second
)

// A meter bounds the share of the leader's time that a partner can take.
type meter struct {
	paidUntil core.Time
	shunned   timers.Timer
}

// affords reports whether a message is to be taken. Once one is not, nor is any other of its session.
func (p *partner) affords(m *wire.ToPartner) bool {
	switch {
	case p.meter.shunned.Pending():
		return false
	case m.GetOrder() != nil || p.env.Faultless():
		return true
	}
	price, weight := messagePrice, core.Weight(m)
	if m.GetTerms() != nil {
		price, weight = termsPrice, weight+proto.Size(p.row)
	} else if m.GetNews().GetNews().GetInventory() != nil {
		price = inventoryPrice
	}
	now := p.env.Now()
	paidUntil := max(p.meter.paidUntil, now.Add(-mostSaved)).Add(price + time.Duration(weight)*weightPrice)
	if paidUntil <= now {
		p.meter.paidUntil = paidUntil
		return true
	}
	p.shun(shunFor)
	return false
}

// shun ends the session and every connection, and allows none for a while.
func (p *partner) shun(length time.Duration) {
	p.timers.Set(&p.meter.shunned, p.env.Now().Add(length), p.openSessions)
	p.openSessions()
}
