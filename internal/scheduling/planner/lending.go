package planner

import (
	"slices"

	"tutti/internal/scheduling/plan"
)

// A borrower is an ordinary job that may be preempted. It is planned with the reservations' idle room off the line.

// lentSteps bounds the spans that one slot lends, since they are lifted for each borrower.
const lentSteps = 8

// CountPreemptible follows Occupy for a run that is, with a sign of 1, and Vacate with -1.
func (p *Planner) CountPreemptible(take []int32, until int64, sign int32) {
	for lot, n := range take {
		if n != 0 {
			p.yielding.Add(int32(lot), 0, until, sign*n)
		}
	}
	for _, r := range p.reservations.list {
		p.reservations.stale = p.reservations.stale || len(r.slots) > 0 && r.slots[0].From < until
	}
}

// layReservations brings the idle room up to date with the tenants and the preemptible runs.
func (p *Planner) layReservations() {
	all := &p.reservations
	if all.list == nil || all.fittedTo == nil {
		return
	}
	now := int64(p.env.Now())
	if all.unfit {
		p.countPreparing()
		p.fitReservations(now, true)
	}
	inUse := len(all.tenants) > 0 || len(p.tenancies) > 0
	if !all.stale && !p.relet && (!inUse || all.laidAt == p.version) {
		return
	}
	p.countPreparing()
	p.memo = memo{listed: p.memo.listed, laid: true}
	for _, r := range all.list {
		for i := range r.slots {
			r.slots[i].From = max(r.slots[i].From, now)
		}
	}
	if all.stale || p.relet {
		p.divideSlots(now)
	}
	all.stale, p.relet, all.laidAt = false, false, p.version
}

func (p *Planner) divideSlots(now int64) {
	uncounted := p.yielding.Clone()
	for _, r := range p.reservations.list {
		r.accrue(now)
		rest := p.takenFrom(r)
		for i := range r.slots {
			s := &r.slots[i]
			s.release(rest)
			p.setIdle(s, s.divide(rest, uncounted))
		}
		r.idle = nil
	}
}

func (l *layers) blankLine() *plan.Timeline {
	return plan.NewDividedTimeline(make([]int32, len(l.capacity)), l.lots)
}

// divide parts what the tenants have left of a slot into its cover, which it takes from a line of preemptible nodes, and the idle room.
func (s *slot) divide(rest, preemptible *plan.Timeline) (idle []Span) {
	s.cover = nil
	for from, until := s.From, s.Until; from < s.Until; from, until = until, s.Until {
		for lot, n := range s.Take {
			if until = min(until, rest.StepEnd(int32(lot), from)); n > 0 {
				until = min(until, preemptible.StepEnd(int32(lot), from))
			}
		}
		left, cover := rest.Free(from, until, nil), preemptible.Free(from, until, nil)
		// A tenant may have nodes of another lot in place of the slot's.
		most := max(0, Total(left))
		for lot := range left {
			n := min(most, max(0, left[lot]))
			cover[lot] = min(cover[lot], n)
			left[lot], most = n-cover[lot], most-n
		}
		idle, s.cover = joined(idle, Span{0, from, until, left}), joined(s.cover, Span{0, from, until, cover})
	}
	swap(preemptible, nil, s.cover)
	return idle
}

// joined appends a span, or lengthens the last if that runs up to it with the same nodes.
func joined(spans []Span, s Span) []Span {
	if n := len(spans); n > 0 && spans[n-1].Until == s.From && slices.Equal(spans[n-1].Take, s.Take) {
		spans[n-1].Until = s.Until
	} else if !s.empty() {
		spans = append(spans, s)
	}
	return spans
}

// sameFrom reports whether two lists of spans differ only before a time.
func sameFrom(now int64, a, b []Span) bool {
	return slices.EqualFunc(a, b, func(a, b Span) bool {
		return max(now, a.From) == max(now, b.From) && a.Until == b.Until && slices.Equal(a.Take, b.Take)
	})
}

func (p *Planner) setIdle(s *slot, idle []Span) {
	if sameFrom(s.From, s.idle, idle) {
		return
	}
	more := difference(idle, s.idle, len(p.capacity))
	for _, layer := range p.everyLayer() {
		swap(layer, nil, more)
	}
	s.idle = idle
	p.Replan()
}

// difference returns in few spans what one list has more or less than another. Each is in order of time, with no overlap.
func difference(a, b []Span, lots int) (more []Span) {
	lists, take := [...][]Span{a, b}, make([]int32, lots)
	for from, until := int64(0), int64(plan.Never); len(lists[0])+len(lists[1]) > 0; from, until = until, plan.Never {
		clear(take)
		for i := range lists {
			for len(lists[i]) > 0 && lists[i][0].Until <= from {
				lists[i] = lists[i][1:]
			}
			switch spans := lists[i]; {
			case len(spans) == 0:
			case from < spans[0].From:
				until = min(until, spans[0].From)
			default:
				until = min(until, spans[0].Until)
				for lot, n := range spans[0].Take {
					take[lot] += int32(1-2*i) * n
				}
			}
		}
		if n := len(more); n > 0 && slices.Equal(more[n-1].Take, take) {
			more[n-1].Until = until
		} else {
			more = append(more, Span{0, from, until, slices.Clone(take)})
		}
	}
	return more
}

// idleOf returns the idle room of some reservations.
func idleOf(list []*reservation) (idle []Span) {
	for _, r := range list {
		for _, s := range r.slots {
			idle = append(idle, s.idle...)
		}
	}
	return idle
}

// laid returns all that padded has for the reservations.
func (all *reservations) laid() []Span { return append(idleOf(all.list), all.beyond()...) }

func (all *reservations) beyond() (spans []Span) {
	for _, r := range all.list {
		spans = append(spans, r.beyond...)
	}
	return spans
}

// lend appends no more than a slot's idle room, in few spans.
func (s *slot) lend(lent []Span) []Span {
	for some := range slices.Chunk(s.idle, 1+len(s.idle)/lentSteps) {
		for i, idle := range some {
			if i > 0 && some[i-1].Until == idle.From {
				last := &lent[len(lent)-1]
				last.Until, last.Take = idle.Until, lesser(slices.Clone(last.Take), idle.Take)
			} else {
				lent = append(lent, idle)
			}
		}
	}
	return lent
}

// lentTo returns the room that is lent, if any entry may have it.
func (all *reservations) lentTo(x *index) []Span {
	if all.lent != nil && x.anyBorrows {
		return all.lent
	}
	return nil
}

// borrows reports whether what is planned for a family must go through asBorrower.
func (s *sweep) borrows(f *family) bool { return s.lent != nil && f.borrows }

// asBorrower runs look with the lent room off the line.
func (s *sweep) asBorrower(look func()) {
	lent := s.lent
	s.lent = nil
	s.without(lent, look)
	s.lent = lent
}

// blockage is the line's first, across which not even a borrower can run.
func (s *sweep) blockage(lots []int32, from, until int64) int64 {
	at := s.line.Blockage(lots, from, until)
	if s.lent == nil || at == plan.Never {
		return at
	}
	swap(&s.line.Timeline, s.lent, nil)
	defer swap(&s.line.Timeline, nil, s.lent)
	return s.line.Blockage(lots, at, until)
}

// lendOn gives an entry what it may borrow of a layer, until undo.
func (p *Planner) lendOn(layer *plan.Timeline, e *Entry) (undo func()) {
	if !e.Borrows {
		return func() {}
	}
	return lift(layer, p.reservations.lent)
}

func lift(line *plan.Timeline, spans []Span) (undo func()) {
	swap(line, spans, nil)
	return func() { swap(line, nil, spans) }
}

// FitsNow reports whether an entry has room beside what is really taken.
func (p *Planner) FitsNow(e *Entry, now int64) bool {
	defer p.lendOn(p.base, e)()
	return p.base.Fits(e.Needs, now, e.Length)
}

// uncovered returns as much of a line of victims' nodes as none of some reservations counts on.
func (l *layers) uncovered(victims *plan.Timeline, list []*reservation) *plan.Timeline {
	for _, r := range list {
		if slices.ContainsFunc(r.slots, func(s slot) bool { return s.cover != nil }) {
			_, cover := l.linesOf(r)
			victims = victims.Combine(cover, func(freed, covered int32) int32 { return max(0, freed-covered) })
		}
	}
	return victims
}
