package planner

import (
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scheduling/plan"
)

// A reservation may have millions of slots. So the plan has the gaps between its distant ones only where a job could start:
// at a booking or a younger reservation, and where nodes come free. Elsewhere the slots count as one.
const (
	// So many are laid one by one after the listed slots, and after each opening.
	laterSlots, slotsInOpening = 512, 16
	// Every change lays them all afresh. So the recurring reservations share allLaterSlots, though each has twice those of an opening.
	allLaterSlots = 16 * laterSlots
	// mostFreeings bounds the openings at which nodes come free.
	mostFreeings = 64
	// endless is when a reservation counts as having no last slot.
	endless = 10 * 366 * 24 * time.Hour
)

// unlisted returns the times of the slots that follow the listed ones, with their margins.
func (p *Planner) unlisted(r *reservation, from, lead, tail int64) (spans []Span) {
	if r.Spec.Beyond == 0 {
		return nil
	} else if r.Spec.Schedule == nil {
		return []Span{{From: max(from, r.Spec.Beyond-lead), Until: plan.Never}}
	}
	slots := jobspec.SlotsOf(r.Spec.Schedule)
	next, far := slots.After(core.Time(r.Spec.Beyond)), slots.After(p.env.Now().Add(endless))
	// Each lays those from next on, and before some end.
	asOne := func(end int64) {
		if end = min(end, far); next < end {
			s := Span{From: max(from, int64(slots.Begin(next))-lead), Until: int64(slots.End(end-1)) + tail}
			spans, from, next = append(spans, s), s.Until, end
		}
	}
	singly := func(end int64) {
		for next < min(end, far) {
			asOne(next + 1)
		}
	}
	all, recurring := p.reservations.list, 0
	for _, other := range all {
		if other.Spec.Beyond != 0 && other.Spec.Schedule != nil {
			recurring++
		}
	}
	if singly(next + int64(min(laterSlots, max(allLaterSlots/recurring, 2*slotsInOpening)))); next < far {
		r.solidFrom = int64(slots.Begin(next - slotsInOpening))
	}
	openings := slices.Clone(r.openings)
	for _, younger := range all[slices.Index(all, r)+1:] {
		for _, begin := range younger.Spec.Begins {
			if begin >= r.solidFrom && next < far {
				openings = append(openings, slots.After(core.Time(begin)))
			}
		}
	}
	slices.Sort(openings)
	for _, n := range openings {
		asOne(n)
		singly(n + slotsInOpening)
	}
	if asOne(far); far < slots.Count() {
		spans = append(spans, Span{From: from, Until: plan.Never})
	}
	return spans
}

// moveOpenings brings them up to date, and reports whether any has changed.
func (p *Planner) moveOpenings() (moved bool) {
	for _, r := range p.reservations.list {
		if r.solidFrom == 0 {
			continue
		}
		var openings []int64
		open := func(at int64) {
			if at > r.solidFrom {
				openings = append(openings, jobspec.SlotsOf(r.Spec.Schedule).After(core.Time(at)))
			}
		}
		for lot := range int32(len(p.capacity)) {
			for at, n := p.base.StepEnd(lot, r.solidFrom), 0; at != plan.Never && n < mostFreeings; at, n = p.base.StepEnd(lot, at), n+1 {
				open(at)
			}
		}
		slices.Sort(openings)
		openings = openings[:min(len(openings), mostFreeings)]
		for _, parts := range [...][]*part{p.parts.bookings, p.parts.asks} {
			for _, pt := range parts {
				if pt.spec.Booked {
					open(pt.NotBefore)
				}
			}
		}
		slices.Sort(openings)
		if openings = slices.Compact(openings); !slices.Equal(openings, r.openings) {
			r.openings, moved = openings, true
		}
	}
	return moved
}
