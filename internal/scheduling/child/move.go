package child

import (
	"time"

	"tutti/internal/contract/core"
)

// The policy for moving a hold earlier.
const (
	// A pass looks for holds to move this many times as deep as the front. It goes
	// deeper only for one that could start now.
	moveDepth = 4
	// longestMoveRest bounds how long a hold waits to nudge again after a failed move.
	longestMoveRest = time.Minute
)

// movable reports whether the hold's start may still come earlier.
func (h *hold) movable(now int64) bool { return now < h.movesUntil }

// visitHeld gives a hold first claim, at its rank, on room that has come free. Once
// it has nudged in vain it claims none: the room would stand idle until its
// partners could follow.
func (p *pass) visitHeld(pt *part) {
	p.ahead += float64(pt.Cost)
	h := pt.hold
	movable := h.movable(p.now)
	if movable {
		p.movers--
	}
	if claims := movable && (pt.state == watching || pt.state == offered); !claims && pt.state != asked {
		return
	}
	held := h.spans[0]
	wait := time.Duration(held.from - p.now)
	first, last := max(p.now, pt.notBefore), held.from
	if p.wall < held.from {
		last = p.lastStart(&pt.request)
	}
	if pt.state != asked && !p.mayFitEarlier(&pt.request, first, last, held.from) {
		return
	}

	// The hold's spare nodes would move with it, so they are not in its way either.
	line := &p.line.Timeline
	held.release(line)
	swap(line, h.spare, nil)
	var more []span
	at, ok := line.Earliest(pt.needs, first, last, pt.length)
	if ok && movable && at < held.from {
		p.take, _ = line.Take(pt.needs, at, pt.length, p.take[:0])
		more = span{pt.ID, at, at + pt.length, p.take}.beyond(append([]span{held}, h.spare...)...)
	} else {
		at = held.from
	}
	switch {
	case pt.state == asked:
		p.quoteAndPin(pt, at, max(at, last))
		pt.pin = more
	case pt.state == watching && held.from-at >= int64(core.MoveGain(wait)):
		p.nudge(pt)
	}
	held.reserve(line)
	swap(line, nil, h.spare)

	for _, s := range more {
		s.reserve(line)
		p.extra, p.stale = append(p.extra, s), true
	}
}

// anyHoldFitsNow reports whether a hold that has yet to nudge has room to start now.
func (p *pass) anyHoldFitsNow() bool {
	for ; p.movers > 0 && p.holdProbe < len(p.booked); p.holdProbe++ {
		h := p.booked[p.holdProbe]
		if pt := h.part; h.movable(p.now) && pt.state == watching && pt.notBefore <= p.now &&
			p.line.Fits(pt.needs, p.now, min(pt.length, h.spans[0].from-p.now)) {
			return true
		}
	}
	return false
}

// mayFitEarlier rules out most moves without lifting the hold. An earlier span
// either ends by the time that the hold begins, or runs through the instant before.
func (p *pass) mayFitEarlier(r *request, first, last, held int64) bool {
	if first > last {
		return false
	}
	if last+r.length > held && p.line.Fits(r.needs, held-1, 1) {
		return true
	}
	_, ok := p.line.Find(r.needs, first, min(last, held-r.length), r.length)
	return ok
}

func (c *Child) restAfterFailedMove(pt *part) {
	wait := time.Duration(pt.hold.committed().from - int64(c.env.Now()))
	c.become(pt, resting)
	c.becomeAfter(pt, min(core.MoveGain(wait/2), longestMoveRest), watching)
}
