package planner

import (
	"math"
	"slices"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/plan"
)

// Ask notes a request for a quote, which the next pass answers.
func (p *Planner) Ask(m *wire.Ask) {
	var pt *part
	switch known := p.parts.byJob[m.Part.Job]; {
	case m.Dry && known != nil:
		p.host.QuoteLater(&wire.Quote{Id: m.Id, Job: known.ID}, &known.Entry, false)
		return
	case m.Dry:
		pt = p.newPart(m.Part)
		pt.ID, pt.Cost, pt.From = math.MaxUint64-m.Id, 0, plan.Never
		p.Add(&pt.Entry)
	case slices.ContainsFunc(p.holds.armed, func(h *Hold) bool { return h.Row.Part.Job == m.Part.Job }),
		known != nil && known.hold != nil && known.hold.Row.Tentative != nil:
		p.host.Quote(&wire.Quote{Id: m.Id, Job: m.Part.Job, Reason: "it is already being booked or started"})
		return
	default:
		pt = p.partFor(m.Part)
	}
	if pt.ask == nil {
		p.parts.asks = append(p.parts.asks, pt)
	}
	p.become(pt, asked)
	pt.ask = m
	p.Replan()
}

// reviewAsks answers the asks whose turn cannot have come, since the pass is past
// the front of the queue and has left them no start within the horizon. For the
// rest, it returns how far ahead the pass must stay exact.
func (p *pass) reviewAsks() (exactTo int64, asking bool) {
	exactTo = p.now
	for _, pt := range p.planner.parts.asks {
		switch {
		case pt.state != asked:
		case pt.hold != nil:
			exactTo, asking = max(exactTo, pt.hold.Committed().From), true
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
	_, ok := p.line.Find(pt.Needs, max(p.now, pt.NotBefore), p.turnBy, pt.Length)
	return ok
}

// answer quotes a waiting part that the pass has reached.
func (p *pass) answer(pt *part, at int64) {
	switch {
	case !p.turnHasCome(pt, at):
		p.putOff(pt, at)
	case pt.ask.Dry:
		p.planner.host.Quote(p.quoteFor(pt, at, p.lastStart(&pt.Entry)))
		p.planner.become(pt, ripe)
	default:
		p.quoteAndPin(pt, at, p.lastStart(&pt.Entry))
	}
	p.stale = true
}

// quoteFor lists the room that the pass has for spans that begin in [at, last].
func (p *pass) quoteFor(pt *part, at, last int64) *wire.Quote {
	p.planner.parts.quotes++
	q := &wire.Quote{
		Id: pt.ask.Id, Job: pt.spec.Job, Turn: true, Serial: p.planner.parts.quotes,
		Estimate: pt.StartFor(at, p.now), KeptUntil: at + int64(core.ArmLead),
	}
	for _, step := range p.line.Room(pt.Needs, at, last, pt.Length) {
		q.From, q.Room = append(q.From, pt.StartFor(step.From, p.now)), append(q.Room, step.Room)
	}
	return q
}

func (p *pass) quoteAndPin(pt *part, at, last int64) {
	p.planner.host.Quote(p.quoteFor(pt, at, last))
	p.planner.become(pt, pinned)
	pt.firm, p.stale = pt.ask.Firm, true
	if slices.ContainsFunc(p.planner.lots.Needs(pt.Needs), func(n plan.Need) bool { return len(n.Classes) > 1 }) {
		pt.view = &plan.Timeline{}
		pt.view.CopyFrom(&p.line.Timeline)
	}
}

// putOff tells the parent that a part's turn has not come. at is the part's
// earliest start, if the pass has found it.
func (p *pass) putOff(pt *part, at int64) {
	q := &wire.Quote{Id: pt.ask.Id, Job: pt.spec.Job}
	start, reason := p.planner.host.RoughEstimate(&pt.Entry)
	switch {
	case at >= 0:
		start = core.Time(pt.StartFor(at, p.now))
	case start != 0:
		start = max(start, core.Time(p.turnBy), core.Time(pt.spec.Begin))
	}
	q.Estimate, q.Reason = int64(start), reason
	if !pt.ask.Dry {
		q.Surveyed = p.planner.surveysSoon(pt)
		p.planner.become(pt, deferred)
		p.planner.host.Quote(q)
		return
	}
	p.planner.become(pt, ripe)
	if !pt.ask.Precise || at >= 0 {
		p.planner.host.Quote(q)
		return
	}
	p.planner.host.QuoteLater(q, &pt.Entry, true)
}

func (p *Planner) dropAnsweredAsks() {
	for _, pt := range p.parts.asks {
		if pt.ask.Dry {
			pt.Dequeue()
		}
		pt.ask = nil
	}
	p.parts.asks = p.parts.asks[:0]
}
