package planner

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"tutti/internal/contract/core"
	"tutti/internal/scheduling/plan"
)

// yieldToPriority gives up the holds that stand in the way of entries with a
// higher admin priority. It plans those entries as if the lower holds were not
// there, and then sees which of the holds still fit.
func (p *Planner) yieldToPriority(now core.Time) {
	top := p.topDisplacer()
	if top <= p.holds.floor || len(p.holds.placed) == 0 {
		return
	}
	lowest := slices.MinFunc(p.holds.placed, func(a, b *Hold) int { return cmp.Compare(a.part.Priority, b.part.Priority) }).part.Priority
	p.holds.floor = lowest
	if top <= lowest {
		return
	}
	starts := p.startsAbove(lowest, now, p.base, nil)
	p.dropSparesInTheWay(lowest, now, starts)
	y := &p.yielding
	y.begin(p.running, p.Tree, int64(now))
	y.squeezed.Borrow(p.base, int64(now))
	upper, last := y.sortOut(p.holds.placed, lowest)

	var losers []*Hold
	keep := func(h *Hold) {
		if p.stillFits(h.Committed(), now) {
			h.Committed().reserve(&y.line.Timeline)
		} else {
			losers = append(losers, h)
		}
	}
	clashes := false
	for e := range y.above(lowest) {
		for ; len(upper) > 0 && e.Priority <= upper[0].part.Priority; upper = upper[1:] {
			keep(upper[0])
		}
		if e.displaces() {
			clashes = y.squeeze(y.reserve(e, y.earliest(e, 0, last))) || clashes
		}
	}
	// Nearly all holds have the lowest priority, and nearly always nothing touches them.
	if clashes {
		slices.SortFunc(y.lowest, byClaim)
		for _, h := range y.lowest {
			keep(h)
		}
	}
	clear(y.lowest)
	// The higher entries may merely have chosen other classes.
	if len(losers) == 0 || slices.Equal(starts, p.startsAbove(lowest, now, p.base, losers)) {
		return
	}
	for _, h := range losers {
		p.host.Displace(h)
	}
}

// topDisplacer returns the highest priority of any entry that could displace a hold.
func (p *Planner) topDisplacer() int32 {
	top := int32(math.MinInt32)
	for priority := range p.index.jobs { //nolint:gocritic // a maximum
		top = max(top, priority)
	}
	for _, pt := range p.parts.asks {
		if pt.displaces() {
			top = max(top, pt.Priority)
		}
	}
	return top
}

// Only the first mostDisplacers entries of the queue displace holds. The rest do as they move up.
const mostDisplacers = 512

// above yields the first entries whose priority is above the given one.
func (s *sweep) above(priority int32) iter.Seq[*Entry] {
	return func(yield func(*Entry) bool) {
		for range mostDisplacers {
			if e := s.next(); e == nil || e.Priority <= priority || !yield(e) {
				return
			}
		}
	}
}

// dropSparesInTheWay gives up lower holds' spare nodes if they delay a higher
// entry. Otherwise a hold could be offered the room that the entry wants, lose it,
// and be offered it again, without end.
func (p *Planner) dropSparesInTheWay(lowest int32, now core.Time, withoutSpares []int64) {
	if slices.Equal(p.startsAbove(lowest, now, p.padded, nil), withoutSpares) {
		return
	}
	for _, h := range p.holds.placed {
		if h.part.Priority < p.Tree.TopPriority() {
			p.setSpare(h, nil)
		}
	}
}

// startsAbove returns the reserved starts of the entries above a priority, as they
// would be on a layer without some holds.
func (p *Planner) startsAbove(priority int32, now core.Time, layer *plan.Timeline, gone []*Hold) (starts []int64) {
	s := &p.yielding.sweep
	s.begin(layer, p.Tree, int64(now))
	for _, h := range gone {
		swap(&s.line.Timeline, h.spans, nil)
	}
	for e := range s.above(priority) {
		if e.displaces() {
			starts = append(starts, s.reserve(e, s.earliest(e, 0, s.limit())).From)
		}
	}
	return starts
}

// yielding is memory that yieldToPriority reuses.
type yielding struct {
	sweep
	// lowest lists the holds of the lowest priority that could yield.
	lowest []*Hold
	// squeezed is base with the higher entries laid on top, whether or not they fit.
	squeezed plan.Pass
}

// sortOut returns the holds above the lowest priority, in order, and when the last
// of all ends. It leaves out those that are being decided, until they have been.
// Bookings never yield, so it lays those in the line.
func (y *yielding) sortOut(placed []*Hold, lowest int32) (upper []*Hold, last int64) {
	y.lowest = y.lowest[:0]
	for _, h := range placed {
		switch {
		case h.Row.Tentative != nil:
			continue
		case h.Row.Part.Booked:
			h.Committed().reserve(&y.line.Timeline)
		case h.part.Priority > lowest:
			upper = append(upper, h)
		default:
			y.lowest = append(y.lowest, h)
		}
		last = max(last, h.spans[0].Until)
	}
	slices.SortFunc(upper, byClaim)
	return upper, last
}

func byClaim(a, b *Hold) int {
	return cmp.Or(cmp.Compare(b.part.Priority, a.part.Priority), cmp.Compare(a.spans[0].From, b.spans[0].From))
}

// squeeze lays s down, and reports whether that takes nodes that are not there.
func (y *yielding) squeeze(s Span) bool {
	s.reserve(&y.squeezed.Timeline)
	free := y.squeezed.Free(s.From, s.Until, nil)
	for class, n := range s.Take {
		if n > 0 && free[class] < 0 {
			return true
		}
	}
	return false
}

// stillFits reports whether a hold has the room that it has in base. One that is
// short only because nodes are down stays, since they may return in time.
func (p *Planner) stillFits(held Span, now core.Time) bool {
	from := max(held.From, int64(now))
	before := p.base.Free(from, held.Until, nil)
	for class, free := range p.yielding.line.Free(from, held.Until, nil) {
		if held.Take[class] > 0 && free-held.Take[class] < min(0, before[class]) {
			return false
		}
	}
	return true
}

// displaces reports whether the entry is ready to take nodes from a lower hold. A
// part that is still waiting for its partners is not, nor is a booking, which may yet be refused.
func (e *Entry) displaces() bool {
	pt := e.part
	return pt == nil || pt.hold == nil && !pt.spec.Booked && (e.isJob() && !pt.presumed || pt.state == asked && !pt.ask.Dry)
}
