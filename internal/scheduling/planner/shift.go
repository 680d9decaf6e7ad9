package planner

import (
	"cmp"
	"slices"

	"tutti/internal/contract/core"
	"tutti/internal/scheduling/plan"
)

// Holds that are given other lots for a booking, for upkeep or for a short hold take the first that they find.
// Each then chooses again with regard to the queue, and no job starts until they have.
type ousted struct {
	holds []*Hold
	// Jobs wait for them until a time at most, which is zero once all that can have chosen.
	awaitedUntil core.Time
}

// oust follows such a move.
func (p *Planner) oust(h *Hold) {
	o := &p.holds.ousted
	if o.awaitedUntil = cmp.Or(o.awaitedUntil, p.env.Now().Add(longestPutOff)); !h.ousted {
		h.ousted, o.holds = true, append(o.holds, h)
	}
}

func (p *Planner) saveOusted(h *Hold) {
	p.host.SaveHold(h)
	p.oust(h)
	p.Replan()
}

// shiftForBookings moves holds to other kinds of node, where that gives an accepted booking its start back.
// All that have been ousted then choose again.
func (p *Planner) shiftForBookings(now core.Time) {
	var kept []Span
	shifts := mostShifts
	for _, pt := range p.parts.bookings {
		from := max(int64(now), pt.NotBefore)
		if pt.hold != nil || pt.Priority != core.KeptPriority || !p.running.Fits(pt.Needs, from, pt.Length) {
			continue
		}
		own, down := Span{Job: pt.ID, From: from, Until: from + pt.Length}, make([]int32, len(p.capacity))
		lay := func() bool {
			own.Take = p.takeOn(p.base, own, down, p.lots.Needs(pt.Needs))
			own.reserve(p.base)
			return own.Take != nil
		}
		if !lay() && !p.shiftAround(own, lay, p.holds.placed, down, p.saveOusted, &shifts) {
			own.release(p.base)
			continue
		}
		kept = append(kept, own)
	}
	if len(p.holds.ousted.holds) > 0 {
		p.reconsiderOusted(kept, int64(now))
		p.refitFallbacks(make([]int32, len(p.capacity)), p.host.SaveHold)
	}
	swap(p.base, kept, nil)
}

// reconsiderOusted leaves to later passes those that the batch has no time for, and those that the parent is deciding on.
// A tenant keeps to its reservation's room.
func (p *Planner) reconsiderOusted(booked []Span, now int64) {
	o, late := &p.holds.ousted, false
	p.NextStage()
	defer p.NextStage()
	o.holds = slices.DeleteFunc(o.holds, func(h *Hold) bool {
		switch {
		case h.part == nil || h.part.isTenant() || len(h.part.family.lots) == 1:
		case len(h.Claims()) > 1:
			return false
		case !p.MayStep():
			late = true
			return false
		default:
			p.spareWaiters(h, booked, now)
		}
		h.ousted = false
		return true
	})
	if late {
		p.Replan()
	} else {
		o.awaitedUntil = 0
	}
}

// spareWaiters gives a hold the kinds of node that leave the most of the queue, from its head on, what it would have without that hold.
// booked is the room of some bookings, which only the base has.
func (p *Planner) spareWaiters(h *Hold, booked []Span, now int64) {
	if len(h.Claims()) > 1 {
		return
	}
	own, down := h.SpanOf(h.Claims()[0]), make([]int32, len(p.capacity))
	p.setSpans(h, nil)
	p.setSpare(h, nil)
	var s sweep
	s.beginPlan(p, now)
	line, best := &s.line.Timeline, own.Take
	swap(line, nil, booked)
	for _, f := range p.holds.fallbacks {
		if f.hold == h {
			swap(line, f.spans, nil)
		}
	}
	s.eachInFront(func(w waiter) {
		if slices.ContainsFunc(booked, func(b Span) bool { return b.Job == w.ID }) {
			return
		}
		s.reserveWaiter(w)
		if take := p.takeOn(line, own, down, p.anyNodes(h, nil)); take != nil {
			best = take
		}
	}, func(*Hold) {})
	if !p.refit(h, down, p.host.SaveHold, func(*Hold, *Claim) []plan.Need { return exactly(best) }) {
		p.laySpans(h)
	}
}

// eachInFront goes through as many entries as may displace holds, and as a batch has time for.
func (s *sweep) eachInFront(waiting func(waiter), held func(*Hold)) {
	for count, breadth := 0, 0; count < mostDisplacers && breadth < quickTrial && s.next() != nil; count++ {
		if w := s.waiter(); s.item.Held {
			held(w.part.hold)
		} else {
			breadth += w.family.breadth()
			waiting(w)
		}
	}
}
