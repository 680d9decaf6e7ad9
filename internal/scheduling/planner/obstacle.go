package planner

import (
	"cmp"
	"math"
	"slices"

	"tutti/internal/contract/core"
	"tutti/internal/scheduling/plan"
)

// What a hold keeps gives way to an entry of higher admin priority. The invariants:
//  1. A part's quotes and openings are as if lower holds were not there. So are its joint start and its moves.
//  2. Every plan reserves a part at its joint start, even over lower holds.
//  3. A hold is displaced only for a start that it is in the way of, and only if the entry does not fit
//     there beside it: a job's earliest, a part's joint start, or the one that the parent has agreed.

// An obstacle is some of what a hold keeps, as it was when a plan began.
type obstacle struct {
	hold *Hold
	kind obstacleKind
	// It gives way to any entry above priority.
	priority int64
	spans    []Span
	// claim is the hold's committed one, or nil while the parent is deciding on another.
	claim *Claim
}

// The kinds are in order of what their loss costs, most first.
type obstacleKind uint8

const (
	claimed obstacleKind = iota
	keptAsFallback
	keptAsSpare
)

const (
	// neverYields is the priority of a booking's claim, and of an armed hold's spares.
	neverYields = core.KeptPriority
	// yieldsToBookings is that of a tenant's claim.
	yieldsToBookings = neverYields - 1
)

// firmness is the priority above which a hold's claims give way.
func (h *Hold) firmness() int64 {
	switch {
	case h.Row.Part.Booked:
		return neverYields
	case h.Row.Part.Reservation != "":
		return yieldsToBookings
	}
	return h.Row.Part.Priority
}

// obstaclesFor lists all that padded has beyond running, or nothing if it is known that none of it is below a priority.
func (p *Planner) obstaclesFor(clout int64) (list []obstacle) {
	if clout <= p.holds.floor {
		return nil
	}
	p.holds.floor, p.holds.ceiling = neverYields, math.MinInt32
	list = make([]obstacle, 0, len(p.holds.placed)*3/2)
	add := func(h *Hold, kind obstacleKind, priority int64, spans []Span) {
		o := obstacle{hold: h, kind: kind, priority: priority, spans: spans}
		if h.Row.Tentative == nil {
			o.claim = h.Row.Committed
		}
		p.holds.floor = min(p.holds.floor, h.Row.Part.Priority)
		if len(spans) > 0 {
			list = append(list, o)
		}
	}
	for _, h := range p.holds.placed {
		p.holds.note(h)
		add(h, claimed, h.firmness(), h.spans)
		add(h, keptAsSpare, h.Row.Part.Priority, h.spare)
	}
	for _, h := range p.holds.armed {
		add(h, keptAsSpare, neverYields, h.spare)
	}
	for _, f := range p.holds.fallbacks {
		add(f.hold, keptAsFallback, f.hold.Row.Part.Priority, f.spans)
	}
	return list
}

// topClout returns the most that any entry has. A part that has a hold has some only for a move.
func (p *Planner) topClout() int64 {
	top := max(p.index.topPriority(), p.holds.ceiling)
	for _, pt := range p.parts.asks {
		top = max(top, pt.clout())
	}
	return top
}

// noClout is below every obstacle.
const noClout = math.MinInt32

// cloutOf returns the priority below which obstacles give way to an entry that has some priority. None
// does to a booking that may yet be refused, or to a part that evicts.
func cloutOf(e *Entry, priority int64) int64 {
	if e.part != nil && (e.part.spec.Booked || e.part.spec.Evicts) && priority != core.KeptPriority {
		return noClout
	}
	return priority
}

func (e *Entry) clout() int64 { return cloutOf(e, e.Priority) }

// below returns the obstacles under a priority that have nodes at some time in [from, until).
func below(obstacles []obstacle, clout int64, from, until int64) (lower []*obstacle) {
	overlaps := func(s Span) bool { return s.From < until && from < s.Until }
	for i := range obstacles {
		if o := &obstacles[i]; o.priority < clout && slices.ContainsFunc(o.spans, overlaps) {
			lower = append(lower, o)
		}
	}
	return lower
}

func spansOf(obstacles []*obstacle) (spans []Span) {
	for _, o := range obstacles {
		spans = append(spans, o.spans...)
	}
	return spans
}

// putBack lays lifted obstacles down again, the dearest first, for as long as something still fits.
// It returns those that are in the way, which stay lifted.
func putBack(lifted []*obstacle, fits func() bool, lines ...*plan.Timeline) (way []*obstacle) {
	slices.SortFunc(lifted, func(a, b *obstacle) int {
		return cmp.Or(cmp.Compare(a.kind, b.kind), cmp.Compare(b.priority, a.priority),
			cmp.Compare(a.spans[0].From, b.spans[0].From), cmp.Compare(a.spans[0].Job, b.spans[0].Job))
	})
	for _, o := range lifted {
		for _, line := range lines {
			swap(line, nil, o.spans)
		}
		if fits() {
			continue
		}
		way = append(way, o)
		for _, line := range lines {
			swap(line, o.spans, nil)
		}
	}
	return way
}

// liftWay is for something that does not fit in [from, until). It takes the fewest obstacles below a clout off the line
// that let it, and returns those. If all are too few, it takes none.
func (s *sweep) liftWay(clout, from, until int64, fits func() bool) []*obstacle {
	line, lower := &s.line.Timeline, below(s.obstacles, clout, from, until)
	swap(line, spansOf(lower), nil)
	if len(lower) == 0 || !fits() {
		swap(line, nil, spansOf(lower))
		return nil
	}
	return putBack(lower, fits, line)
}

// overLower returns the room that an entry would have at a time if the fewest lower obstacles gave
// way, and those. The span has no take if that is not enough. It leaves the line as it was.
func (s *sweep) overLower(w waiter, at int64) (span Span, way []*obstacle) {
	line := &s.line.Timeline
	fits := func() bool {
		s.line.Looks += len(w.family.classes)
		return line.Fits(w.Needs, at, w.Length)
	}
	if way = s.liftWay(w.clout, at, at+w.Length, fits); way == nil {
		return Span{}, nil
	}
	span = Span{Job: w.ID, From: at, Until: at + w.Length}
	span.Take, _ = s.line.Take(w.Needs, at, w.Length, nil)
	swap(line, nil, spansOf(way))
	return span, way
}

// jointOverLower is overLower for a part that lacks room at its joint start. For any other it returns nothing.
func (s *sweep) jointOverLower(w waiter) (span Span, way []*obstacle) {
	at := max(s.now, w.NotBefore, w.from)
	if !s.mayOverlook(w) || w.from == 0 || at > s.limit() || s.line.Fits(w.Needs, at, w.Length) {
		return Span{}, nil
	} else if s.mayEvict(w) {
		return s.firstOverVictims(w.Entry, at), nil
	}
	return s.overLower(w, at)
}

// mayOverlook reports whether anything in the line could give way to an entry.
func (s *sweep) mayOverlook(w waiter) bool { return s.outranks(w.clout) || s.mayEvict(w) }

// outranks reports whether some obstacle may be below a priority.
func (s *sweep) outranks(clout int64) bool { return len(s.obstacles) > 0 && clout > s.floor }

// without runs look while some spans are off the line.
func (s *sweep) without(spans []Span, look func()) {
	for _, span := range spans {
		s.line.Release(span.From, span.Until, span.Take)
	}
	s.line.Looks += len(spans)
	look()
	swap(&s.line.Timeline, nil, spans)
}

// lowerThan returns all that would give way to an entry with some clout.
func (s *sweep) lowerThan(clout int64) []Span {
	if !s.outranks(clout) {
		return nil
	}
	return spansOf(below(s.obstacles, clout, s.now, plan.Never))
}

// clearAway gives up what an obstacle still keeps, for an entry with some clout.
func (p *Planner) clearAway(o *obstacle, clout int64) {
	switch h := o.hold; {
	case o.kind == keptAsFallback:
		p.loseFallback(h)
	case h.part == nil:
	case o.kind == keptAsSpare:
		p.setSpare(h, nil)
	case clout == core.KeptPriority:
		p.displace(h, "a booking that had lost its own took its nodes")
	default:
		p.displace(h, "a job with a higher admin priority took its nodes")
	}
}
