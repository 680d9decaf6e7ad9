package planner

import (
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/scheduling/plan"
)

// What a pass notes for an entry that it gives no reserved start, beside NoRoom.
const (
	leftOut   = -2 // it does not surely start before the cutoffs
	unplanned = -3 // a part that keeps no reserved start of its own
)

// overdue is how long after its joint start a part should no longer be waiting.
const overdue = 30 * time.Second

// find returns e's earliest start in the line from a time on, or a note.
func (p *pass) find(e *Entry, from int64) int64 {
	last := p.lastStart(e.family)
	at := p.earliest(e, from, last)
	if at == NoRoom && last != p.limit() {
		return leftOut
	}
	return at
}

// place reserves the span for a start that find gave, if it is sure. Otherwise the span that it returns is from a note.
// Its take is good until the pass next plans anything.
func (p *pass) place(e *Entry, from int64, found Span) Span {
	reserved := found
	if !p.sure(found) {
		p.addRisk(e, found.From)
		reserved = Span{From: leftOut}
	}
	if reserved.Take != nil {
		reserved.reserve(&p.line.Timeline)
		p.stale = true
		if len(p.cutoffs) > 0 {
			p.pruneAfter(e.family, reserved)
		}
	}
	from = max(from, e.NotBefore)
	mayBorrow := p.loans.serve(e.family)
	if mayBorrow {
		p.keep(p.borrow(e, e.clout(), from, p.lastStart(e.family), reserved))
	}
	if found.From == leftOut && from <= p.now && e.family.single && (!mayBorrow || e.Nodes == 1) {
		p.skips.limit(e.family, e.Nodes, e.Length-1)
	}
	return reserved
}

// keep notes spans that are in the line, and are no entry's reserved start.
func (p *pass) keep(spans []Span) {
	if len(spans) > 0 {
		p.extra, p.stale = append(p.extra, spans...), true
	}
}

// countAhead adds an entry that waits to the work that is ahead of the rest.
func (p *pass) countAhead(e *Entry, at int64) {
	if at != NoRoom && e.NotBefore <= p.beginBy {
		p.ahead += float64(e.Cost)
	}
}

func (p *pass) visitJob(e *Entry) (v visit) {
	if p.borrows(e.family) {
		p.asBorrower(func() { v = p.visitJob(e) })
		return v
	}
	at := p.find(e, 0)
	found, allowed := p.spanAt(e, at), !p.quotes
	if at == p.now && allowed && p.sure(found) {
		found, allowed = p.allowedNow(e, found)
	}
	reserved := p.place(e, 0, found)
	switch {
	case at != p.now || p.mayDelayUnsaved(e) || e.seat.lends():
		p.countAhead(e, at)
	case !allowed:
	case reserved.Take == nil:
		if e.family.inFocus(p.focus) {
			p.beCautious(p.spanAt(e, at))
		}
	case e.filed && e.Since <= p.version: // or it has left the queue since the copy was made
		p.spend(e)
		p.lastStarted = p.walk.Mark()
		p.starts, p.work = append(p.starts, Start{e, slices.Clone(reserved.Take)}), p.work+startWork
	}
	return visit{e, 0, reserved.From}
}

// visitPart sees to a part's turn, and reserves it at its joint start.
func (p *pass) visitPart(pt *part) visit {
	var own []Span
	p.slips = p.slips || pt.presumed
	p.lifted = p.yieldingTo(pt)
	p.over(p.lifted, func() {
		if pt.hold != nil {
			own = p.visitHeld(pt)
		} else if at := p.takeTurn(pt); !p.isShort(p.waiter()) {
			own = p.ownStart(pt, at)
		}
	})
	p.keepUndecided(own...)
	if pt.state == pinned {
		own = pt.pin
	} else if p.stateOf(pt) == pinned {
		p.decide(pt, pinned).pin = own
	}
	if pt.hold != nil {
		p.keepHopeBeside(pt, own)
	}
	p.lifted = overlooked{}
	if pt.hold == nil && pt.From != 0 && pt.From < p.now-int64(overdue) {
		p.overdue = append(p.overdue, pt)
	}
	switch {
	case pt.hold != nil:
		return visit{&pt.Entry, 0, unplanned}
	case !p.quotes:
		return p.reserveSettled(pt, p.waiter())
	case own == nil:
		own = p.keptByAlternative(pt)
	}
	v, reserved := p.reserveJoint(p.waiter(), own)
	if p.now < int64(pt.roughUntil) && reserved.Take != nil {
		p.keepUndecided(Span{pt.ID, reserved.Until, plan.Never, slices.Clone(reserved.Take)})
	}
	return v
}

// reserveJoint reserves a waiting part's joint start, beside the spans that its workflow has in the line. It notes all as extra
// but for a plain reserved start, which it returns.
func (p *pass) reserveJoint(w waiter, own []Span) (v visit, reserved Span) {
	v = visit{w.Entry, 0, unplanned}
	asHeld, more := p.reserveAsHeld(w.Entry, own...)
	p.keep(more)
	switch {
	case asHeld.Take != nil, w.from == plan.Never, p.keepOverLower(w, own...):
	case own != nil && own[0].Job == w.ID && w.from <= own[0].From:
	case own != nil:
		p.keepJoint(w, own...)
	case p.isShort(w):
		p.keep(p.keepWhatIsLeft(w.Entry))
	default:
		found := p.spanAt(w.Entry, p.find(w.Entry, w.from))
		plain := !p.asSurveyed(&found)
		reserved = p.place(w.Entry, w.from, found)
		if until := w.part.slipsUntil; reserved.Take != nil && until > reserved.From {
			p.keep(p.reserveSlip(w.Entry, reserved, until))
		}
		if !plain && reserved.Take != nil {
			p.keep([]Span{reserved})
			return v, Span{}
		}
		v.from, v.at = w.from, reserved.From
	}
	return v, reserved
}

// ownStart returns the room for its earliest start, if a part keeps that while the parent is deciding.
func (p *pass) ownStart(pt *part, at int64) (own []Span) {
	if !p.stateOf(pt).keepsStart() || at < 0 {
		return nil
	}
	p.besideUndecided(pt.family, func() {
		first := p.spanAt(&pt.Entry, at)
		first.Take = slices.Clone(first.Take)
		if own = p.reserveIfSure(&pt.Entry, first); own != nil {
			own = append(own, p.keepExtra(pt, at)...)
			swap(&p.line.Timeline, own, nil)
			p.lastKept = own
		}
	})
	return own
}

// findOwn is find for a part that may keep its earliest start, and so must leave the undecided room alone.
func (p *pass) findOwn(pt *part) int64 {
	at := p.find(&pt.Entry, 0)
	if p.vetoes.room != nil && at >= 0 && (pt.state == offered || p.worthANudge(pt, at)) {
		p.besideUndecided(pt.family, func() {
			var ok bool
			if at, ok = p.line.Earliest(pt.Needs, at, p.lastStart(pt.family), pt.Length); !ok {
				at = leftOut
			}
		})
	}
	return at
}

// keepOverLower reserves a part's joint start beside the spans that it has, if lower holds are all that is in
// the way, and reports whether they are. Until those have yielded, no lower job may take the rest of its nodes.
func (p *pass) keepOverLower(w waiter, own ...Span) bool {
	if !p.mayOverlook(w) || w.from > p.lastStart(w.family) {
		return false
	}
	swap(&p.line.Timeline, own, nil)
	joint, _ := p.jointOverLower(w)
	swap(&p.line.Timeline, nil, own)
	if joint.Take != nil {
		p.keep(p.reserveIfSure(w.Entry, joint.beyond(own...)...))
	}
	if own == nil {
		p.keep(p.borrowOverVictims(w, p.lastStart(w.family), joint))
	}
	return joint.Take != nil
}

// keepJoint reserves a part's joint start beside the spans that it has.
func (p *pass) keepJoint(w waiter, own ...Span) {
	_, more := p.reserveSecond(w.Entry, max(w.from, w.NotBefore), p.lastStart(w.family), own...)
	p.keep(more)
}

// takeTurn finds where a waiting part would start as an ordinary job, and so whether its
// turn has come. It answers or nudges accordingly.
func (p *pass) takeTurn(pt *part) (at int64) {
	if pt.state == pinned {
		p.ahead, p.stale = p.ahead+float64(pt.Cost), true
		return unplanned
	}
	if state := p.stateOf(pt); state != asked && !state.inLine() {
		return unplanned
	}
	at = p.findOwn(pt)
	switch {
	case p.doubtsTurn(pt, at):
	case p.stateOf(pt) == asked:
		p.answerAsk(pt, at)
	case p.worthANudge(pt, at) && !p.standsBack(pt, at):
		p.nudge(pt, at)
	}
	if state := p.stateOf(pt); state.keepsStart() || state.inLine() && pt.wide {
		p.countAhead(&pt.Entry, at)
		p.ahead += float64(pt.fullCost() - pt.Cost) // of an alternative
	}
	return at
}

// doubtsTurn reports whether a part has its turn only if nothing that the pass left out is in its way. If it is asked
// about, or could start now, the pass must be made again.
func (p *pass) doubtsTurn(pt *part, at int64) bool {
	if !p.turnHasCome(pt, at) || p.sure(p.spanAt(&pt.Entry, at)) {
		return false
	}
	if state := p.stateOf(pt); state == asked || state == watching && at == p.now && pt.family.inFocus(p.focus) {
		p.beCautious(p.spanAt(&pt.Entry, at))
	}
	return true
}

// nudge has a part keep its start for the parent, since its joint start may be out of date. But room that has just been
// kept in vain is not kept again for a start that the joint one rules out. A long line of parts would idle it for a second each.
func (p *pass) nudge(pt *part, at int64) *turn {
	t := p.decide(pt, offered)
	t.nudges = true
	if p.planner.parts.lapsed && !pt.spec.AtOnce && pt.From > at+int64(core.StartWindow) {
		t.state = awaitingPartners
	}
	return t
}

func (p *pass) worthANudge(pt *part, at int64) bool {
	return p.stateOf(pt) == watching && p.turnHasCome(pt, at) && (!pt.apart || at == p.now || p.inFront(pt))
}

// visitPartOfCopy is visitPart for a detached pass. The part may have changed since, or gone.
func (p *pass) visitPartOfCopy(pt *part) visit {
	w := p.waiter()
	if p.item.Held {
		p.ahead += float64(pt.Cost)
		if p.version == p.planner.version {
			p.keepHope(pt, nil) // Its hold is in the copy as it is now.
		}
		return visit{w.Entry, 0, unplanned}
	}
	if pt.filed && pt.hold == nil && pt.state == watching {
		at := p.findOwn(pt)
		if !p.doubtsTurn(pt, at) && p.worthANudge(pt, at) && !p.standsBack(pt, at) && !p.missesChange(p.walk.Mark()) {
			found := &foundQuote{p.roomFor(pt, at, p.lastStart(pt.family)), p.planner.env.Now().Add(keepFor)}
			p.nudge(pt, at).found = found
			p.keepUndecided(p.ownStart(pt, at)...)
		}
	}
	return p.reserveSettled(pt, w)
}

// lastOffered is the latest start that a part may be held for. An ordinary job holds nothing ahead.
// Room that is kept for a slip is likely to come free, so a start that could not then move is offered
// only if it is soon.
func (p *pass) lastOffered(pt *part) int64 {
	if pt.spec.AtOnce {
		return p.now
	}
	if pt.spec.Booked {
		return max(p.now, pt.NotBefore)
	}
	if p.slips && pt.spec.FixedStart {
		return max(p.now+int64(time.Minute), pt.NotBefore+pt.Lead())
	}
	return plan.Never
}

// horizonOf returns the latest start that gives a part its turn, wherever it is in the queue.
func (p *pass) horizonOf(pt *part) int64 {
	switch {
	case pt.spec.Booked:
		return p.lastOffered(pt)
	case p.stateOf(pt) == asked && p.planner.inReach(pt, p.now, p.turns):
		return max(p.turnBy, p.now+pt.reach)
	}
	return p.turnBy
}

// turnHasCome says whether a part with the given earliest start may have a hold.
func (p *pass) turnHasCome(pt *part, at int64) bool {
	return at >= 0 && at <= p.lastOffered(pt) && (pt.NotBefore <= max(p.beginBy, p.now+pt.reach) || pt.spec.Booked) &&
		!pt.isLate() && p.isNear(pt, at) && !p.awaitsAbsent(pt, at)
}
