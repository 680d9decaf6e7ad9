package planner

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
func (h *Hold) movable(now int64) bool { return now < h.movesUntil }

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
	wait := time.Duration(held.From - p.now)
	first, last := max(p.now, pt.NotBefore), held.From
	if p.wall < held.From {
		last = p.lastStart(&pt.Entry)
	}
	if pt.state != asked && !p.mayFitEarlier(&pt.Entry, first, last, held.From) {
		return
	}

	// The hold's spare nodes would move with it, so they are not in its way either.
	line := &p.line.Timeline
	held.release(line)
	swap(line, h.spare, nil)
	var more []Span
	at, ok := line.Earliest(pt.Needs, first, last, pt.Length)
	if ok && movable && at < held.From {
		p.take, _ = line.Take(pt.Needs, at, pt.Length, p.take[:0])
		more = Span{pt.ID, at, at + pt.Length, p.take}.beyond(append([]Span{held}, h.spare...)...)
	} else {
		at = held.From
	}
	switch {
	case pt.state == asked:
		p.quoteAndPin(pt, at, max(at, last))
		pt.pin = more
	case pt.state == watching && held.From-at >= int64(core.MoveGain(wait)):
		p.planner.nudge(pt)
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
	for ; p.movers > 0 && p.holdProbe < len(p.planner.holds.booked); p.holdProbe++ {
		h := p.planner.holds.booked[p.holdProbe]
		if pt := h.part; h.movable(p.now) && pt.state == watching && pt.NotBefore <= p.now &&
			p.line.Fits(pt.Needs, p.now, min(pt.Length, h.spans[0].From-p.now)) {
			return true
		}
	}
	return false
}

// mayFitEarlier rules out most moves without lifting the hold. An earlier span
// either ends by the time that the hold begins, or runs through the instant before.
func (p *pass) mayFitEarlier(r *Entry, first, last, held int64) bool {
	if first > last {
		return false
	}
	if last+r.Length > held && p.line.Fits(r.Needs, held-1, 1) {
		return true
	}
	_, ok := p.line.Find(r.Needs, first, min(last, held-r.Length), r.Length)
	return ok
}

// MoveFailed has a hold wait a while before it nudges again.
func (p *Planner) MoveFailed(h *Hold) {
	pt := h.part
	wait := time.Duration(pt.hold.Committed().From - int64(p.env.Now()))
	p.become(pt, resting)
	p.becomeAfter(pt, min(core.MoveGain(wait/2), longestMoveRest), watching)
}
