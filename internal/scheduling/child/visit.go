package child

import (
	"slices"
	"time"

	"tutti/internal/scheduling/plan"
)

// What a pass notes for an entry that it gives no reserved start.
const (
	noRoom     = -1 // too few nodes are up, or it is past the planning limit
	beyondWall = -2 // it starts after the wall
	unplanned  = -3 // a part that keeps no reserved start
)

// planningLimit is how far ahead a start may be reserved. It keeps times from
// overflowing, however long the queue.
const planningLimit = 100 * 365 * 24 * time.Hour

// lastStart is the latest start of r that the pass knows to be exact.
func (p *pass) lastStart(r *request) int64 {
	if p.wall == plan.Never {
		return p.now + int64(planningLimit)
	}
	return p.wall - r.length
}

// find returns r's earliest start, or a note.
func (p *pass) find(r *request) int64 {
	first, last := max(p.now, r.notBefore), p.lastStart(r)
	if first <= last {
		if at, ok := p.line.Find(r.needs, first, last, r.length); ok {
			return at
		}
	}
	if p.wall == plan.Never {
		return noRoom
	}
	if first == p.now {
		p.sieve.missed(r)
	}
	return beyondWall
}

// place reserves the start that find gave. The span's take is good until the
// pass next plans anything.
func (p *pass) place(e *entry, at int64) span {
	if starts := at == p.now && e.job != nil; !starts && at != noRoom && e.notBefore <= p.beginBy {
		p.ahead += float64(e.Cost)
	}
	if at < 0 {
		return span{}
	}
	p.take, _ = p.line.Take(e.needs, at, e.length, p.take[:0])
	p.placed, p.stale = span{e.ID, at, at + e.length, p.take}, true
	p.placed.reserve(&p.line.Timeline)
	return p.placed
}

func (p *pass) visitJob(j *job) int64 {
	at := p.find(&j.request)
	if s := p.place(&j.entry, at); at == p.now {
		p.retract(&j.entry)
		p.starts = append(p.starts, start{j, slices.Clone(s.take)})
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
		at := p.find(&pt.request)
		if pt.state == watching && p.turnHasCome(pt, at) && (!pt.apart || at == p.now || p.inFront(pt)) {
			p.nudge(pt)
		}
		return p.placePart(pt, at)
	}
	return unplanned
}

func (p *pass) placePart(pt *part, at int64) int64 {
	if !pt.reserves() {
		return unplanned
	}
	p.place(&pt.entry, at)
	return at
}

// beginHorizon is how far ahead a workflow at the front may ask to begin. It is
// longer than the horizon, because such a workflow is asking for notice.
func (c *Child) beginHorizon() time.Duration { return 3 * c.site.Policy.Horizon }

// turnHasCome says whether a part with the given earliest start may be booked.
func (p *pass) turnHasCome(pt *part, at int64) bool {
	return at >= 0 && pt.notBefore <= p.beginBy && (at <= p.turnBy || p.inFront(pt))
}
