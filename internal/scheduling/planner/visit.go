package planner

import (
	"slices"
	"time"

	"tutti/internal/scheduling/plan"
)

// What a pass notes for an entry that it gives no reserved start, beside NoRoom.
const (
	beyondWall = -2 // it starts after the wall
	unplanned  = -3 // a part that keeps no reserved start of its own
)

// overdue is how long after its joint start a part should no longer be waiting.
const overdue = 30 * time.Second

// lastStart is the latest start of e that the pass knows to be exact.
func (p *pass) lastStart(e *Entry) int64 {
	if p.wall == plan.Never {
		return p.limit()
	}
	return p.wall - e.Length
}

// find returns e's earliest start from a time on, or a note.
func (p *pass) find(e *Entry, from int64) int64 {
	at := p.earliest(e, from, p.lastStart(e))
	if at == NoRoom && p.wall != plan.Never {
		return beyondWall
	}
	return at
}

// place reserves the start that find gave. The span's take is good until the
// pass next plans anything.
func (p *pass) place(e *Entry, from, at int64) Span {
	var reserved Span
	if at >= 0 {
		reserved = p.reserve(e, at)
		p.placed, p.stale = reserved, true
	}
	from = max(from, e.NotBefore)
	borrowed := p.borrow(e, from, p.lastStart(e), reserved)
	p.keep(borrowed)
	// An entry that absent nodes alone could serve says nothing of larger ones, which borrow.
	if at == beyondWall && borrowed == nil && from <= p.now {
		if d := p.loans.divide(e); e.Nodes == 1 || d.absent == nil || d.others != nil {
			p.planner.sieve.missed(e)
		}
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

func (p *pass) visitJob(e *Entry) visit {
	at := p.find(e, 0)
	reserved := p.place(e, 0, at)
	if at == p.now {
		p.planner.retract(e)
		p.starts = append(p.starts, Start{e, slices.Clone(reserved.Take)})
	} else {
		p.countAhead(e, at)
	}
	return visit{e, 0, at}
}

// visitPart sees to a part's turn, and reserves it at its joint start.
func (p *pass) visitPart(pt *part) visit {
	v := visit{&pt.Entry, 0, unplanned}
	if pt.hold != nil {
		p.visitHeld(pt)
		return v
	}
	// While the parent is deciding, the part also keeps its own earliest start.
	var own []Span
	switch at := p.takeTurn(pt); {
	case pt.state == pinned && pt.pin != nil:
		own = pt.pin
	case pt.state == pinned || pt.state == offered:
		v.at = at
		if reserved := p.place(&pt.Entry, 0, at); at >= 0 {
			reserved.Take = slices.Clone(reserved.Take)
			own = []Span{reserved}
		}
		if pt.state == pinned {
			pt.pin = own
		}
	}
	if pt.From != 0 && pt.From < p.now-int64(overdue) {
		// Its start has not come about. A survey will have the parent look at it again.
		p.planner.version++
	}
	w := waiter{&pt.Entry, pt.From}
	if p.lineUp.park(w) {
		return v
	}
	switch {
	case own != nil:
		p.keepJoint(w, own...)
	case v.at == unplanned && w.from != plan.Never:
		v.from, v.at = w.from, p.find(w.Entry, w.from)
		p.place(w.Entry, w.from, v.at)
	}
	p.lineUp.pass(pt.ID, func(w waiter) { p.keepJoint(w) })
	return v
}

// keepJoint reserves a part's joint start beside the spans that it has.
func (p *pass) keepJoint(w waiter, own ...Span) {
	if len(own) > 0 && w.from <= own[0].From {
		return
	}
	_, more := p.reserveAlso(w.Entry, w.Needs, func() int64 {
		if at, ok := p.line.Earliest(w.Needs, max(w.from, w.NotBefore), p.lastStart(w.Entry), w.Length); ok {
			return at
		}
		return NoRoom
	}, own...)
	p.keep(more)
}

// takeTurn finds where a waiting part would start as an ordinary job, and so whether its
// turn has come. It answers or nudges accordingly.
func (p *pass) takeTurn(pt *part) (at int64) {
	if pt.state == pinned {
		p.ahead, p.stale = p.ahead+float64(pt.Cost), true
		return unplanned
	}
	if pt.state != asked && !pt.inLine() {
		return unplanned
	}
	at = p.find(&pt.Entry, 0)
	if pt.state == asked {
		p.answer(pt, at)
	} else if pt.state == watching && p.turnHasCome(pt, at) && (!pt.apart || at == p.now || p.inFront(pt)) {
		p.planner.nudge(pt)
	}
	if pt.state == pinned || pt.state == offered || pt.inLine() && pt.wide {
		p.countAhead(&pt.Entry, at)
	}
	return at
}

// turnHasCome says whether a part with the given earliest start may be booked.
func (p *pass) turnHasCome(pt *part, at int64) bool {
	return at >= 0 && pt.NotBefore <= p.beginBy && (at <= p.turnBy || p.inFront(pt))
}
