package planner

import (
	"cmp"
	"slices"

	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/plan"
)

// Rebook lays the holds down again after an admin has taken nodes away. Each keeps
// its start if any nodes are left for it, and is otherwise passed to lost. heirs
// leads from the lots that the holds took to the present ones.
//
// All keep to their own nodes before any looks elsewhere, so that a hold that was
// not touched cannot lose its room to one that was. Where a lot has too few, bookings and higher priorities keep them.
func (p *Planner) Rebook(heirs plan.Lots, inService []int32, changed, lost func(*Hold)) {
	p.liftReservations()
	holds := slices.Clone(p.holds.placed)
	slices.SortStableFunc(holds, func(a, b *Hold) int { return cmp.Or(cmp.Compare(b.firmness(), a.firmness()), byStart(a, b)) })
	for _, h := range holds {
		p.setSpans(h, nil)
	}
	uncleared := slices.DeleteFunc(slices.Clone(holds), func(h *Hold) bool { return !h.Uncleared() })
	holds = slices.DeleteFunc(holds, (*Hold).Uncleared)
	down := slices.Clone(inService)
	for lot, up := range p.capacity {
		down[lot] -= up
	}
	ownNodes := func(h *Hold, b *Claim) []plan.Need { return heirs.Needs(sameNodes(h, b)) }
	touched := slices.DeleteFunc(slices.Clone(holds), func(h *Hold) bool { return p.refit(h, down, changed, ownNodes) })
	var left, hopeless []*Hold
	shifts, save := mostShifts, changed
	changed = func(h *Hold) {
		save(h)
		p.oust(h)
	}
	for _, h := range touched {
		switch {
		case p.refit(h, down, changed, p.anyNodes):
		case p.takeOn(p.running, h.SpanOf(h.Claims()[0]), down, p.anyNodes(h, nil)) == nil: // No other hold is in its way.
			hopeless = append(hopeless, h)
		case !p.shiftFor(h, holds, down, changed, &shifts):
			left = append(left, h)
		}
	}
	shifts = mostShifts
	left = slices.DeleteFunc(left, func(h *Hold) bool {
		return len(p.capacity) > 1 && p.shiftAlong(h, holds, map[*Hold]bool{}, down, changed, &shifts)
	})
	shifts = mostShifts
	left = slices.DeleteFunc(left, func(h *Hold) bool { return len(p.capacity) > 1 && p.searchLayout(h, holds, down, changed, &shifts) })
	for _, h := range slices.Concat(hopeless, left, p.refitOverVictims(uncleared, down, changed)) {
		lost(h)
	}
	p.refitFallbacks(down, changed)
	p.Replan()
}

func sameNodes(_ *Hold, b *Claim) []plan.Need { return exactly(b.Take) }

// exactly returns the needs that only so many nodes of each lot, or class, can fill.
func exactly(take []int32) (needs []plan.Need) {
	for lot, n := range take {
		if n > 0 {
			needs = append(needs, plan.Need{Nodes: n, Classes: []int32{int32(lot)}})
		}
	}
	return needs
}

func (p *Planner) anyNodes(h *Hold, _ *Claim) []plan.Need { return p.lots.Needs(h.part.Needs) }

// needsOf returns a part's needs by lot.
func (p *Planner) needsOf(spec *wire.Part) []plan.Need {
	var e Entry
	e.Describe(p.cluster, spec.Pieces, 0, 0, 0)
	return p.lots.Needs(e.Needs)
}

// mostShifts bounds how often one Rebook lays a hold down again for another's sake. A look through all the holds counts too.
const mostShifts = 4096

// shiftFor lets a hold that has found no room choose before those that overlap it. It reports whether
// they all then have room, and otherwise leaves them as they were.
func (p *Planner) shiftFor(h *Hold, holds []*Hold, down []int32, changed func(*Hold), shifts *int) bool {
	lay := func() bool { return p.refit(h, down, func(*Hold) {}, p.anyNodes) }
	if !p.shiftAround(h.SpanOf(h.Claims()[0]), lay, holds, down, changed, shifts) {
		p.setSpans(h, nil)
		return false
	}
	changed(h)
	return true
}

// shiftAlong looks for a chain of holds from one that is lifted, in which each takes nodes of the next, and the last finds
// others. It reports whether there is one, and otherwise leaves them as they were. None is tried twice.
func (p *Planner) shiftAlong(h *Hold, holds []*Hold, tried map[*Hold]bool, down []int32, changed func(*Hold), shifts *int) bool {
	if tried[h] = true; p.refit(h, down, changed, p.anyNodes) {
		return true
	}
	if *shifts -= len(holds) / holdsInStep; *shifts <= 0 {
		return false
	}
	own := h.SpanOf(h.Claims()[0])
	for _, next := range holds {
		if tried[next] || *shifts <= 0 || !slices.ContainsFunc(next.spans, own.overlaps) {
			continue
		}
		*shifts--
		takes := takesOf(h)
		p.setSpans(next, nil)
		if p.refit(h, down, func(*Hold) {}, p.anyNodes) && p.shiftAlong(next, holds, tried, down, changed, shifts) {
			changed(h)
			return true
		}
		p.setSpans(h, nil)
		restore(takes)
		p.laySpans(next)
	}
	return false
}

func takesOf(holds ...*Hold) map[*Claim][]int32 {
	takes := map[*Claim][]int32{}
	for _, h := range holds {
		for _, b := range h.Claims() {
			takes[b] = b.Take
		}
	}
	return takes
}

func restore(takes map[*Claim][]int32) {
	for b, take := range takes { //nolint:gocritic // each is by itself
		b.Take = take
	}
}

func (s Span) overlaps(other Span) bool { return s.From < other.Until && other.From < s.Until }

// shiftAround lifts the holds that overlap a span, has lay take its room, and lays them down again at their own times. It
// reports whether all then have room. If not it leaves them as they were, and the caller must undo lay.
func (p *Planner) shiftAround(own Span, lay func() bool, holds []*Hold, down []int32, changed func(*Hold), shifts *int) bool {
	if *shifts -= len(holds) / holdsInStep; *shifts <= 0 {
		return false
	}
	var others []*Hold
	for _, other := range holds {
		if slices.ContainsFunc(other.spans, own.overlaps) {
			others = append(others, other)
		}
	}
	if len(others) == 0 || len(others) > *shifts || len(p.capacity) == 1 {
		return false
	}
	*shifts -= len(others)
	// Those with the fewest lots to choose from go first.
	slices.SortStableFunc(others, func(a, b *Hold) int { return len(a.part.family.lots) - len(b.part.family.lots) })
	takes := takesOf(others...)
	for _, other := range others {
		p.setSpans(other, nil)
	}
	if lay() && p.refitAll(others, down) {
		for _, one := range others {
			if slices.ContainsFunc(one.Claims(), func(b *Claim) bool { return !slices.Equal(b.Take, takes[b]) }) {
				changed(one)
			}
		}
		return true
	}
	restore(takes)
	for _, other := range others {
		p.laySpans(other)
	}
	return false
}

// refitAll lays lifted holds down. They keep their own nodes as far as they can, unless that leaves one without room.
func (p *Planner) refitAll(holds []*Hold, down []int32) bool {
	unsaved := func(*Hold) {}
	lacksRoom := func(h *Hold) bool { return !p.refit(h, down, unsaved, p.anyNodes) }
	moved := slices.DeleteFunc(slices.Clone(holds), func(h *Hold) bool { return p.refit(h, down, unsaved, sameNodes) })
	if !slices.ContainsFunc(moved, lacksRoom) {
		return true
	}
	for _, h := range holds {
		p.setSpans(h, nil)
	}
	return !slices.ContainsFunc(holds, lacksRoom)
}

// byStart puts the older workflow first, of two with one start.
func byStart(a, b *Hold) int {
	return cmp.Or(cmp.Compare(a.Claims()[0].Start, b.Claims()[0].Start), cmp.Compare(a.Row.Part.Job, b.Row.Part.Job))
}

// takeOn returns the nodes that some needs by lot would have for a span's time, or nil. It counts on
// nodes that are down if it must, since they may return in time.
func (p *Planner) takeOn(line *plan.Timeline, s Span, down []int32, needs []plan.Need) []int32 {
	free := line.Free(max(s.From, int64(p.env.Now())), s.Until, nil)
	if take := takeFrom(needs, free); take != nil {
		return take
	}
	for lot, n := range down {
		free[lot] += n
	}
	return takeFrom(needs, free)
}

// refit lays a hold down at its own times, if there is room for its needs by lot.
func (p *Planner) refit(h *Hold, down []int32, changed func(*Hold), needs func(*Hold, *Claim) []plan.Need) bool {
	var takes [][]int32
	for _, b := range h.Claims() {
		take := p.takeOn(p.base, h.SpanOf(b), down, needs(h, b))
		if take == nil || !plan.Enough(p.lots.Needs(h.part.Needs), take) {
			return false
		}
		takes = append(takes, take)
	}
	moved := false
	for i, b := range h.Claims() {
		moved, b.Take = moved || !slices.Equal(b.Take, takes[i]), takes[i]
	}
	p.laySpans(h)
	if moved {
		changed(h)
	}
	return true
}

// Inherit lays a hold down again after lots have been joined, which costs it nothing.
func (p *Planner) Inherit(h *Hold, heirs plan.Lots) {
	for _, b := range h.Claims() {
		b.Take = bequeath(b.Take, heirs, len(p.capacity))
	}
	p.laySpans(h)
}

// bequeath gives each lot's count to its first heir.
func bequeath(take []int32, heirs plan.Lots, count int) []int32 {
	next := make([]int32, count)
	for lot, n := range take {
		next[heirs[lot][0]] += n
	}
	return next
}
