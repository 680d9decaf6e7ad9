package planner

import (
	"slices"

	"tutti/internal/contract/core"
	"tutti/internal/scheduling/plan"
)

// mostReconsidered bounds the moved holds for which one pass plans the front of the queue.
const mostReconsidered = 8

// shiftForBookings moves holds to other kinds of node, where that gives an accepted booking its start back.
// Those, and the ones that upkeep has moved, then choose again with regard to the queue.
func (p *Planner) shiftForBookings(now core.Time) {
	var kept []Span
	moved := slices.DeleteFunc(p.holds.ousted, func(h *Hold) bool {
		return h.part == nil || h.part.isTenant() || h.Row.Part.Evicts || h.Row.Fallback != nil
	})
	p.holds.ousted = nil
	note := func(h *Hold) {
		p.host.SaveHold(h)
		moved = append(moved, h)
	}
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
		if !lay() && !p.shiftAround(own, lay, p.holds.placed, down, note, &shifts) {
			own.release(p.base)
			continue
		}
		kept = append(kept, own)
	}
	for _, h := range moved[:min(len(moved), mostReconsidered)] {
		p.spareWaiters(h, kept, int64(now))
	}
	if len(moved) > 0 {
		p.refitFallbacks(make([]int32, len(p.capacity)), p.host.SaveHold)
	}
	swap(p.base, kept, nil)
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
