package planner

import (
	"slices"

	"tutti/internal/scheduling/plan"
)

// What a pass notes for an entry that it gives no reserved start, beside NoRoom.
const (
	beyondWall = -2 // it starts after the wall
	unplanned  = -3 // a part that keeps no reserved start
)

// lastStart is the latest start of r that the pass knows to be exact.
func (p *pass) lastStart(r *Entry) int64 {
	if p.wall == plan.Never {
		return p.limit()
	}
	return p.wall - r.Length
}

// find returns r's earliest start, or a note.
func (p *pass) find(r *Entry) int64 {
	if at := p.earliest(r, p.lastStart(r)); at != NoRoom {
		return at
	}
	if p.wall == plan.Never {
		return NoRoom
	}
	if r.NotBefore <= p.now {
		p.planner.sieve.missed(r)
	}
	return beyondWall
}

// place reserves the start that find gave. The span's take is good until the
// pass next plans anything.
func (p *pass) place(e *Entry, at int64) Span {
	if starts := at == p.now && e.part == nil; !starts && at != NoRoom && e.NotBefore <= p.beginBy {
		p.ahead += float64(e.Cost)
	}
	if at < 0 {
		return Span{}
	}
	p.placed, p.stale = p.reserve(e, at), true
	return p.placed
}

func (p *pass) visitJob(e *Entry) int64 {
	at := p.find(e)
	if s := p.place(e, at); at == p.now {
		p.planner.retract(e)
		p.starts = append(p.starts, Start{e, slices.Clone(s.Take)})
	}
	return at
}

// visitPart finds where a waiting part would start as an ordinary job, and so
// whether its turn has come.
func (p *pass) visitPart(pt *part) int64 {
	switch {
	case pt.hold != nil:
		p.visitHeld(pt)
	case pt.state == asked:
		return p.answer(pt)
	case pt.state == pinned:
		p.ahead, p.stale = p.ahead+float64(pt.Cost), true
	case pt.inLine():
		at := p.find(&pt.Entry)
		if pt.state == watching && p.turnHasCome(pt, at) && (!pt.apart || at == p.now || p.inFront(pt)) {
			p.planner.nudge(pt)
		}
		return p.placePart(pt, at)
	}
	return unplanned
}

func (p *pass) placePart(pt *part, at int64) int64 {
	if !pt.reserves() {
		return unplanned
	}
	p.place(&pt.Entry, at)
	return at
}

// turnHasCome says whether a part with the given earliest start may be booked.
func (p *pass) turnHasCome(pt *part, at int64) bool {
	return at >= 0 && pt.NotBefore <= p.beginBy && (at <= p.turnBy || p.inFront(pt))
}
