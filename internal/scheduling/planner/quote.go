package planner

import (
	"math"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/plan"
)

// Ask notes a request for a quote, which the next pass answers.
func (p *Planner) Ask(m *wire.Ask) {
	var pt *part
	p.admitInTime()
	// A dry ask's entry leaves the queue with its answer, so it is never a part that waits.
	switch known := p.parts.byJob[m.Part.Job]; {
	case m.Dry && known != nil && known.capped():
		p.quoteCapped(m, known)
		return
	case m.Dry && known != nil:
		p.host.QuoteLater(&wire.Quote{Id: m.Id, Job: known.ID}, &known.Entry, false)
		return
	case m.Dry:
		pt = p.newPart(m.Part)
		if why := p.WouldBeCapped(&pt.Entry); why != "" && !m.Part.Booked && !m.Part.Evicts {
			p.host.Quote(&wire.Quote{Id: m.Id, Job: pt.ID, Reason: why})
			return
		}
		// Earlier asks rank first, so a pass that ends between two ways of a job has answered for the one that it prefers.
		pt.ID, pt.Cost, pt.From = math.MaxInt64+m.Id, 1, plan.Never
		if pt.isTenant() {
			p.reservations.enlist(pt)
		}
		p.Add(&pt.Entry)
	case p.holds.armedByJob[m.Part.Job] != nil, known != nil && known.hold != nil && known.hold.Row.Tentative != nil:
		p.host.Quote(&wire.Quote{Id: m.Id, Job: m.Part.Job, Reason: "it is already being booked or started"})
		return
	default:
		pt = p.partFor(m.Part)
	}
	if p.admitInTime(); pt.capped() {
		p.quoteCapped(m, pt)
		return
	}
	if pt.ask == nil && !pt.isTenant() {
		p.parts.asks = append(p.parts.asks, pt)
	}
	p.become(pt, asked)
	pt.ask = m
	if m.Unsurveyed {
		p.tellAgain(pt)
	}
	if !m.Dry {
		p.recount(pt)
		p.singleOut(pt)
		p.saveNew(pt)
	}
	p.ReplanSoon()
}

func (p *Planner) quoteCapped(m *wire.Ask, pt *part) {
	p.tellAgain(pt)
	p.ReplanSoon()
	p.host.Quote(&wire.Quote{Id: m.Id, Job: pt.ID, Reason: pt.WhyCapped()})
}

// reviewAsks answers the asks whose turn cannot have come, since the pass is past
// the front of the queue and has left them no start within the horizon. It reports
// whether any is still open, and whether any may yet be in the front.
func (p *pass) reviewAsks() (asking, inFront bool) {
	mayStart := false
	for _, pt := range p.planner.parts.asks[p.answered:] {
		switch {
		case p.stateOf(pt) != asked:
		case pt.hold == nil && p.inFront(pt), p.needsWholePlan(pt):
			return true, true
		case pt.hold != nil:
			if p.done() < moveWork || !p.leaveToBackground(pt) {
				asking = true
			}
		case mayStart:
			// One open ask keeps the pass going, so the others can wait.
			if len(p.cutoffs) > 0 {
				return true, false
			}
		case p.outranks(pt.clout()) || p.startsWithinHorizon(pt):
			asking, mayStart = true, true
		default:
			p.putOff(pt, leftOut)
		}
	}
	return asking, false
}

// needsWholePlan reports whether the pass should go on to a part that is past the front, and cut nothing on the way. A first joint start
// is made from the quotes, so they should be exact. And a cutoff may rest on holds that would give way to the part, or hide the move that it nudged for.
func (p *pass) needsWholePlan(pt *part) bool {
	first := pt.From == 0 && pt.isCoupled() && p.planner.surveysSoon(pt)
	return (first || pt.hold != nil || pt.spec.Evicts || p.outranks(pt.clout())) && len(p.trail) < frontDepth && len(p.cutoffs) == 0
}

// askedUpTo returns the last start that the answer to an ask must cover.
func (p *pass) askedUpTo(pt *part) int64 {
	if pt.hold != nil {
		return pt.hold.Committed().From
	}
	return p.horizonOf(pt)
}

// A foundQuote is good until a time.
type foundQuote struct {
	*wire.Quote
	until core.Time
}

// putOffAsks follows a pass, and answers the asks that it has not reached.
func (p *Planner) putOffAsks(pass *pass) {
	for _, pt := range p.parts.asks {
		switch {
		case pt.state != asked:
		case pt.hold != nil && pass.leaveToBackground(pt):
		case pt.hold != nil:
			pass.addQuote(&wire.Quote{Id: pt.ask.Id, Job: pt.spec.Job, Reason: "it is too far down the queue to move"})
			p.MoveFailed(pt.hold)
		// A long pass did not count an owner's other alternatives against this one.
		case pt.found != nil && int64(pt.found.until) > pass.now && (!pt.isAlternative() || pass.now > p.parts.foundAt+int64(keepFor)):
			if pt.isAlternative() {
				p.parts.foundAt = pass.now
			}
			pass.addExactQuote(pt, pt.found.Quote)
			pass.decide(pt, offered)
		default:
			pass.putOff(pt, leftOut)
		}
	}
	p.takeNote(pass)
}

func (p *pass) startsWithinHorizon(pt *part) bool {
	_, ok := p.line.Find(pt.Needs, max(p.now, pt.NotBefore), p.horizonOf(pt), pt.Length)
	return ok
}

// yieldingTo returns what a part's quote or move may overlook: lower holds, and lower parts that are about to have one.
func (p *pass) yieldingTo(pt *part) overlooked {
	if pt.spec.Evicts {
		return p.evictableFor(pt)
	}
	spans := p.planner.overbookedFor(pt)
	if pt.Priority == core.KeptPriority && pt.hold == nil {
		spans = append(spans, p.planner.reservations.beyond()...)
	}
	if p.stateOf(pt) != asked {
		return overlooked{spans: append(p.yieldingToMove(pt), spans...)}
	}
	spans = append(p.lowerThan(pt.clout()), spans...)
	for _, other := range p.planner.parts.pinned {
		if other.Priority < pt.clout() && !other.spec.Booked {
			spans = append(spans, other.pin...)
		}
	}
	// A booking that is submitted has had these given up.
	for _, h := range p.planner.sparesInTheWay(pt, p.now) {
		if h.Row.Part.Priority >= pt.clout() {
			spans = append(spans, h.spare...)
		}
	}
	return overlooked{spans: spans}
}

// answerAsk quotes a waiting part that the pass has reached.
func (p *pass) answerAsk(pt *part, at int64) {
	switch {
	case !p.turnHasCome(pt, at):
		p.putOff(pt, at)
	case pt.ask.Dry:
		p.addExactQuote(pt, p.roomFor(pt, at, p.lastStart(pt.family)))
		p.decide(pt, awaitingPartners)
	default:
		p.quoteAndPin(pt, at, p.lastStart(pt.family))
	}
	p.stale = true
}

// quoteOf describes a part's room in a plan of some time, for spans that begin from at on.
func quoteOf(pt *part, at, now int64, room []plan.Step) *wire.Quote {
	q := &wire.Quote{Job: pt.spec.Job, Turn: true, Estimate: pt.StartFor(at, now)}
	for _, step := range room {
		q.From, q.Room = append(q.From, pt.StartFor(step.From, now)), append(q.Room, step.Room)
	}
	return q
}

// roomFor lists the room that the pass is sure of, for spans that begin in [at, last].
func (p *pass) roomFor(pt *part, at, last int64) (q *wire.Quote) {
	if pt.spec.FixedStart && !pt.spec.AtOnce {
		last = min(last, p.lastOffered(pt))
	}
	p.atWorst(pt.family, func() {
		extras := pt.extras()
		room := p.line.RoomFor(pt.Needs, Total(extras), at, last, pt.Length)
		if q = quoteOf(pt, at, p.now, room); Total(extras) == 0 {
			return
		}
		for _, step := range p.growth(pt, room, at, last) {
			q.Growth = append(q.Growth, &wire.Growth{From: pt.StartFor(step.From, p.now), Nodes: step.Nodes})
		}
	})
	if q.KeptUntil = at + pt.Lead(); !pt.spec.FixedStart {
		q.Hope = p.hopeFor(pt, at)
	}
	q.ClearBy = p.clearBy(pt, at)
	p.work += quoteWork * len(pt.Needs) * len(pt.Needs)
	return q
}

func (p *pass) addQuote(q *wire.Quote) { p.answers = append(p.answers, answer{quote: q}) }

func (p *pass) addExactQuote(pt *part, q *wire.Quote) {
	q.Id, p.quoted = pt.ask.Id, p.quoted+1
	p.answers = append(p.answers, answer{quote: q, exact: true})
}

func (p *pass) quoteAndPin(pt *part, at, last int64) {
	p.addExactQuote(pt, p.roomFor(pt, at, last))
	t := p.decide(pt, pinned)
	p.stale = true
	if len(pt.family.lots) > 1 || p.lifted.any() || pt.Nodes+Total(pt.extras()) >= spareFrom {
		t.view = &plan.Timeline{}
		p.atWorst(pt.family, func() { t.view.CopyFrom(&p.line.Timeline) })
	}
}

// putOff tells the parent that a part's turn has not come. at is the part's
// earliest start, if the pass has found it.
func (p *pass) putOff(pt *part, at int64) {
	if pt.spec.Booked && (at == leftOut || len(p.cutoffs) > 0) {
		if pt.ask.Dry {
			p.decide(pt, awaitingPartners)
		} else {
			p.decide(pt, deferred)
		}
		p.answers = append(p.answers, answer{part: pt})
		return
	}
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
		q.Surveyed, q.Hope = at < 0 && p.planner.surveysSoon(pt), p.hopeFor(pt, at)
		p.decide(pt, deferred)
		if at >= 0 {
			p.addExactQuote(pt, q)
		} else {
			p.addQuote(q)
		}
		return
	}
	p.decide(pt, awaitingPartners)
	if !pt.ask.Precise {
		p.addQuote(q)
		return
	}
	p.answers = append(p.answers, answer{quote: q, part: pt})
}

// putOffOvertakenAsks comes before a pass, which answers only the parts that are still asked. Whatever has changed
// another's state since its ask, the parent's round waits for a quote.
func (p *Planner) putOffOvertakenAsks() {
	for _, pt := range p.parts.asks {
		switch {
		case pt.state == asked:
		case pt.capped():
			p.host.Quote(&wire.Quote{Id: pt.ask.Id, Job: pt.ID, Reason: pt.WhyCapped()})
		default:
			p.host.Quote(&wire.Quote{Id: pt.ask.Id, Job: pt.spec.Job, Reason: "its place in the plan has just changed"})
		}
	}
}

func (p *Planner) dropAnsweredAsks() {
	open := p.parts.asks[:0]
	for _, pt := range p.parts.asks {
		if pt.state == asked {
			open = append(open, pt)
			continue
		}
		if pt.state == pinned && pt.hold == nil {
			p.expectStep()
		}
		if pt.ask.Dry {
			pt.Dequeue()
			p.retract(&pt.Entry)
			p.stopNearing(&pt.Entry)
		}
		pt.ask, pt.found = nil, nil
	}
	p.parts.asks = open
}
