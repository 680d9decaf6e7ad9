package planner

import (
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// The policy for moving a hold earlier.
const (
	// A pass looks for holds to move in all the front, and for moveWork. It goes deeper only for one
	// that could start now, or is urgent. Surveys find the rest.
	moveWork = sliceWork / 8
	// These bound how long a hold waits to nudge again after a failed move.
	firstMoveRest   = keepFor / 4
	longestMoveRest = time.Minute
	// mostLifts bounds the spans of lower holds that one pass lifts, to see whether higher ones could move.
	mostLifts = 8192
)

// movable reports whether the hold's start may still come earlier.
func (h *Hold) movable(now int64) bool { return now < h.movesUntil }

// isFixed reports whether it never may, for want of leave or because its begin time leaves too little to gain.
func (h *Hold) isFixed() bool {
	claim, spec := h.Row.Committed, h.Row.Part
	return claim != nil && (spec.FixedStart || spec.Reservation != "" || h.Row.Hope == nil && claim.Start-spec.Begin < int64(core.MoveGain(0)))
}

// gainsEnough reports whether a held part should move to a span that begins at a time.
func (e *Entry) gainsEnough(held Span, at, now int64) bool {
	lead := e.Margins().Lead
	return held.From-max(now, e.StartFor(at, now)-int64(core.ArmAhead+lead)) >= int64(core.MoveGain(time.Duration(held.From-now)+lead))
}

// A mover is a hold that may come earlier, as a snapshot has it.
type mover struct {
	// room has its span, and then its spares.
	room []Span
	// hope is nil unless it may have one.
	hope *wire.Hope
}

// ownRoom returns a copy of the hold's span, and then its spares.
func (h *Hold) ownRoom() []Span {
	room := slices.Concat(h.spans[:1], h.spare)
	room[0].Take = slices.Clone(room[0].Take)
	return room
}

// leftToSurveys reports whether a hold has yet to nudge, and is too deep for passes.
func (p *Planner) leftToSurveys(h *Hold, now int64) bool {
	return h.movable(now) && h.part.state == watching && h.reachedAt < p.holds.passedAt
}

// movers returns, by job, those and the holds that may hope.
func (p *Planner) movers(now int64) map[uint64]mover {
	movers := map[uint64]mover{}
	for _, h := range p.holds.placed {
		if !h.mayHope(now) && !p.leftToSurveys(h, now) {
			continue
		}
		m := mover{room: h.ownRoom()}
		if h.mayHope(now) {
			m.hope = h.Row.Hope
		}
		movers[h.part.ID] = m
	}
	return movers
}

// nudgeToMove follows a survey that has found room for some holds.
func (p *Planner) nudgeToMove(parts []*part) {
	for _, pt := range parts {
		if p.has(pt) && pt.hold != nil && p.leftToSurveys(pt.hold, int64(p.env.Now())) {
			pt.hold.foundBySurvey = true
			p.offerTurn(pt)
		}
	}
}

// claimsRoom reports whether a part has a hold that is looking for an earlier start.
func (pt *part) claimsRoom(now int64) bool {
	return pt.hold != nil && pt.hold.movable(now) && (pt.state == watching || pt.state == offered)
}

// yieldingToMove returns the lower holds that might be in the way of a part's move.
func (p *pass) yieldingToMove(pt *part) []Span {
	if !pt.claimsRoom(p.now) || !p.mayOutrank(pt) || p.lifts <= 0 {
		return nil
	}
	held := pt.hold.spans[0]
	spans := spansOf(below(p.obstacles, pt.clout(), max(p.now, pt.NotBefore), held.Until))
	p.lifts, p.work = p.lifts-len(spans), p.work+len(p.obstacles)
	return spans
}

// visitHeld gives a hold first claim, at its rank, on room that has come free. Once
// it has nudged in vain it claims none: the room would stand idle until its
// partners could follow. It returns the claim.
func (p *pass) visitHeld(pt *part) (more []Span) {
	p.ahead += float64(pt.Cost)
	h := pt.hold
	if !p.quotes {
		p.reached = append(p.reached, h)
	}
	if pt.claimsRoom(p.now) && pt.family.inFocus(p.focus) {
		p.movable--
		if p.isUrgent(pt) {
			p.urgent--
		}
	}
	if !pt.claimsRoom(p.now) && pt.state != asked {
		return nil
	}
	held := h.spans[0]
	own := max(p.now, pt.spanFrom(held))
	first, last := max(p.now, pt.NotBefore), min(own, p.lastStart(pt.family))
	if p.stateOf(pt) != asked {
		// No later start would gain enough.
		last = min(last, max(p.now, own-int64(core.MoveGain(time.Duration(held.From-p.now)))))
		if h.Row.Committed.ClearBy == 0 && !p.mayFitEarlier(&pt.Entry, first, last, own) {
			return nil
		}
	}
	p.besideUndecided(pt.family, func() { more = p.claimMove(pt, first, last, own) })
	return more
}

// claimMove quotes or nudges for a hold's first start in [first, last], and returns what that needs beside the hold.
// own is when its span begins at present.
func (p *pass) claimMove(pt *part, first, last, own int64) (more []Span) {
	h, held := pt.hold, pt.hold.spans[0]
	movable := h.movable(p.now)
	// The hold's spare nodes would move with it, so they are not in its way either.
	line := &p.line.Timeline
	held.release(line)
	swap(line, h.spare, nil)
	defer lift(line, p.planner.overpadded(held))()
	p.ownHold = held
	at := own
	p.atWorst(pt.family, func() {
		if earlier, ok := p.line.Earliest(pt.Needs, first, last, pt.Length); ok && movable && earlier < at {
			at, more = earlier, p.spanAt(&pt.Entry, earlier).beyond(append([]Span{held}, h.spare...)...)
		}
	})
	switch {
	case at != p.now && movable && p.mayHideMoveToNow(pt):
		p.beCautious(p.spanAt(&pt.Entry, p.now))
	case p.stateOf(pt) == asked && len(p.cutoffs) > 0 && !pt.gainsEnough(held, at, p.now) && p.leaveToBackground(pt):
		more = nil
	case p.stateOf(pt) == asked:
		p.quoteAndPin(pt, at, max(at, last))
	case !pt.gainsEnough(held, at, p.now):
		more = nil // No nudge follows, so nothing would end the claim.
	case pt.state == watching:
		p.decide(pt, offered).nudges = true
	}
	p.ownHold = Span{}
	held.reserve(line)
	swap(line, nil, h.spare)
	return more
}

// overpadded returns by how much spares overbook the lots of a hold's span. An earlier start takes no more of those nodes,
// so it is in nobody's way there.
func (l *layers) overpadded(held Span) (spans []Span) {
	for i, n := range held.Take {
		lot := int32(i)
		if n == 0 || l.padded.Lowest(lot, held.From, held.Until) >= 0 || l.base.Lowest(lot, held.From, held.Until) < 0 {
			continue
		}
		for from := held.From; from < held.Until; {
			step := Span{held.Job, from, min(held.Until, l.padded.StepEnd(lot, from)), nil}
			if over := -l.padded.Lowest(lot, from, step.Until); over > 0 {
				step.Take = make([]int32, len(held.Take))
				step.Take[lot], spans = over, append(spans, step)
			}
			from = step.Until
		}
	}
	return spans
}

// mayHideMoveToNow reports whether a hold, which is lifted, fits now but for what the pass has left out.
func (p *pass) mayHideMoveToNow(pt *part) bool {
	return len(p.cutoffs) > 0 && p.pruning.caution < mostCaution && pt.state != offered && pt.NotBefore <= p.now &&
		pt.family.inFocus(p.focus) && p.line.Fits(pt.Needs, p.now, pt.Length)
}

// findMovers lists the holds that have yet to nudge, and whose begin time has come.
func (p *pass) findMovers() {
	for _, h := range p.planner.holds.placed {
		if !h.part.claimsRoom(p.now) || !h.part.family.inFocus(p.focus) {
			continue
		}
		p.movable++
		if p.isUrgent(h.part) {
			p.urgent++
		}
		if h.part.state == watching && h.part.NotBefore <= p.now {
			p.movers = append(p.movers, h)
		}
	}
	p.work += len(p.planner.holds.placed)
}

// isUrgent reports whether a held part may be above some other hold, here or on another of its clusters.
func (p *pass) isUrgent(pt *part) bool { return pt.Priority > 0 || p.mayOutrank(pt) }

// mayOutrank is outranks for a part. Its priority mostly settles that, and saves a cache miss for each hold.
func (p *pass) mayOutrank(pt *part) bool { return p.outranks(pt.Priority) && p.outranks(pt.clout()) }

// seeksMoves reports whether the pass is within the depth at which holds may move.
func (p *pass) seeksMoves() bool {
	urgent := p.urgent > 0 && len(p.trail) < mostDisplacers && !p.planner.pace.hasty
	near := p.done() < moveWork || urgent
	return p.movable > 0 && near && len(p.cutoffs) == 0
}

// anyHoldFitsNow reports whether one of the movers has room to start now.
func (p *pass) anyHoldFitsNow() bool {
	for p.movable > 0 && len(p.movers) > 0 {
		h := p.movers[len(p.movers)-1]
		pt, length := h.part, h.part.lacksFrom(p.now)
		if p.stateOf(pt) == watching && p.line.Fits(pt.Needs, p.now, length) && !p.vetoes.forbid(pt.family, pt.Nodes, p.now+length) {
			return true
		}
		p.movers, p.work = p.movers[:len(p.movers)-1], p.work+lookWork
	}
	return false
}

// lacksFrom returns for how long a part would need nodes beside its hold's, to start now.
func (pt *part) lacksFrom(now int64) int64 {
	if pt.hold == nil {
		return pt.Length
	}
	return max(1, min(pt.Length, pt.hold.spans[0].From-now))
}

// mayFitEarlier rules out most moves without lifting the hold. An earlier span
// either ends by the time that the hold begins, or has all the time from last until then.
func (p *pass) mayFitEarlier(r *Entry, first, last, held int64) bool {
	if first > last {
		return false
	}
	if from := min(last, held-1); last+r.Length > held && p.line.Fits(r.Needs, from, held-from) {
		return true
	}
	_, ok := p.line.Find(r.Needs, first, min(last, held-r.Length), r.Length)
	return ok
}

// MoveFailed has a hold wait a while before it nudges again. Most moves fail because another has just had the room, and nothing
// lower may have the nodes that come free meanwhile. So the wait is short at first, and doubles.
func (p *Planner) MoveFailed(h *Hold) {
	pt := h.part
	wait := time.Duration(pt.hold.Committed().From - int64(p.env.Now()))
	h.rest = min(max(2*h.rest, firstMoveRest), core.MoveGain(wait/2), longestMoveRest)
	p.rest(pt, h.rest)
}
