package child

import (
	"math"
	"slices"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/plan"
)

// ask notes a request for a quote, which the next pass answers.
func (c *Child) ask(m *wire.Ask) {
	var pt *part
	switch known := c.parts[m.Part.Job]; {
	case m.Dry && known != nil:
		answer := c.quoteLater(&wire.Quote{Id: m.Id, Job: known.ID})
		c.withEstimates([]*entry{&known.entry}, func(f outlook) { answer(f.of(&known.entry)) })
		return
	case m.Dry:
		pt = c.newPart(m.Part)
		pt.ID, pt.Cost = math.MaxUint64-m.Id, 0
		c.enqueue(&pt.entry)
	case slices.ContainsFunc(c.armed, func(h *hold) bool { return h.id.job == m.Part.Job }),
		known != nil && known.hold != nil && known.hold.row.Tentative != nil:
		c.sendQuote(&wire.Quote{Id: m.Id, Job: m.Part.Job, Reason: "it is already being booked or started"})
		return
	default:
		pt = c.partFor(m.Part)
	}
	if pt.ask == nil {
		c.asks = append(c.asks, pt)
	}
	c.become(pt, asked)
	pt.ask = m
	c.replan()
}

// sendQuote need not wait for the disk, because a hold is checked again when it comes.
func (c *Child) sendQuote(q *wire.Quote) {
	c.env.Advise(parent, toParent(&wire.ToParent{Body: &wire.ToParent_Quote{Quote: q}}))
}

// quoteLater returns a function that sends q with an estimate, unless another session has
// begun by then. There its id could be that of another ask.
func (c *Child) quoteLater(q *wire.Quote) func(start core.Time, reason string) {
	session := c.link.session
	return func(start core.Time, reason string) {
		if c.link.session == session {
			q.Estimate, q.Reason = int64(start), reason
			c.sendQuote(q)
		}
	}
}

// reviewAsks answers the asks whose turn cannot have come, since the pass is past
// the front of the queue and has left them no start within the horizon. For the
// rest, it returns how far ahead the pass must stay exact.
func (p *pass) reviewAsks() (exactTo int64, asking bool) {
	exactTo = p.now
	for _, pt := range p.asks {
		switch {
		case pt.state != asked:
		case pt.hold != nil:
			exactTo, asking = max(exactTo, pt.hold.committed().from), true
		case p.inFront(pt):
			return plan.Never, true
		case asking && exactTo >= p.turnBy:
			// One open ask keeps the pass going, so the others can wait.
		case p.startsWithinHorizon(pt):
			exactTo, asking = max(exactTo, p.turnBy), true
		default:
			p.putOff(pt, beyondWall)
		}
	}
	return exactTo, asking
}

func (p *pass) startsWithinHorizon(pt *part) bool {
	_, ok := p.line.Find(pt.needs, max(p.now, pt.notBefore), p.turnBy, pt.length)
	return ok
}

// answer quotes a waiting part that the pass has reached.
func (p *pass) answer(pt *part) int64 {
	at := p.find(&pt.request)
	switch {
	case !p.turnHasCome(pt, at):
		p.putOff(pt, at)
	case pt.ask.Dry:
		p.sendQuote(p.quoteFor(pt, at, p.lastStart(&pt.request)))
		p.become(pt, ripe)
	default:
		p.quoteAndPin(pt, at, p.lastStart(&pt.request))
		s := p.place(&pt.entry, at)
		s.take = slices.Clone(s.take)
		pt.pin = []span{s}
		return at
	}
	p.stale = true
	return p.placePart(pt, at)
}

// startFor converts the start of a hold's span to the earliest T that it covers.
// Nodes that are free now need no lead.
func (pt *part) startFor(at, now int64) int64 {
	if at > now {
		at += int64(core.ArmLead)
	}
	return max(at, pt.spec.Begin)
}

// quoteFor lists the room that the pass has for spans that begin in [at, last].
func (p *pass) quoteFor(pt *part, at, last int64) *wire.Quote {
	p.quotes++
	q := &wire.Quote{
		Id: pt.ask.Id, Job: pt.spec.Job, Turn: true, Serial: p.quotes,
		Estimate: pt.startFor(at, p.now), KeptUntil: at + int64(core.ArmLead),
	}
	for _, step := range p.line.Room(pt.needs, at, last, pt.length) {
		q.From, q.Room = append(q.From, pt.startFor(step.From, p.now)), append(q.Room, step.Room)
	}
	return q
}

func (p *pass) quoteAndPin(pt *part, at, last int64) {
	p.sendQuote(p.quoteFor(pt, at, last))
	p.become(pt, pinned)
	pt.firm, p.stale = pt.ask.Firm, true
	if slices.ContainsFunc(p.lots.Needs(pt.needs), func(n plan.Need) bool { return len(n.Classes) > 1 }) {
		pt.view = &plan.Timeline{}
		pt.view.CopyFrom(&p.line.Timeline)
	}
}

// putOff tells the parent that a part's turn has not come. at is the part's
// earliest start, if the pass has found it.
func (p *pass) putOff(pt *part, at int64) {
	q := &wire.Quote{Id: pt.ask.Id, Job: pt.spec.Job}
	start, reason := p.roughEstimate(&pt.entry)
	switch {
	case at >= 0:
		start = core.Time(pt.startFor(at, p.now))
	case start != 0:
		start = max(start, core.Time(p.turnBy), core.Time(pt.spec.Begin))
	}
	q.Estimate, q.Reason = int64(start), reason
	if !pt.ask.Dry {
		p.become(pt, deferred)
		p.sendQuote(q)
		return
	}
	p.become(pt, ripe)
	if !pt.ask.Precise || at >= 0 {
		p.sendQuote(q)
		return
	}
	p.estimateExactly(&pt.entry, p.quoteLater(q))
}

func (c *Child) dropAnsweredAsks() {
	for _, pt := range c.asks {
		if pt.ask.Dry {
			pt.Dequeue()
		}
		pt.ask = nil
	}
	c.asks = c.asks[:0]
}
