package planner

import (
	"slices"
	"sort"

	"tutti/internal/contract/core"
	"tutti/internal/scheduling/plan"
)

// A hold counts nodes of certain lots. If those fail, it may be armed with others that
// nothing has claimed, so new work must leave it enough of them. They are kept as spares,
// and not claimed, because the failed nodes may return and others may not be free yet.

// coverShortfalls gives each hold that would be short at its start the spares to make that up.
// It returns those that may be, and those of them for which no nodes are sure.
func (p *Planner) coverShortfalls(now core.Time) (short, stuck []*Hold) {
	for _, h := range p.holds.covered {
		if h.part != nil && h.Row.Committed != nil {
			p.setSpare(h, p.spareOf(h, h.Row.Committed))
		}
	}
	p.holds.covered = nil
	defer p.liftUncleared()()
	defer lift(p.base, overbooked(p.reservations.list, p.capacity))()
	short, line := p.shortHolds(int64(now)), &p.holds.scratch
	if len(short) == 0 {
		return nil, nil
	}
	line.CopyFrom(p.base)
	for _, h := range short {
		held := h.Committed()
		held.From = max(held.From, int64(now))
		sure, wanted := held, held
		sure.Take, wanted.Take = p.takeInstead(line, h, held)
		if Total(sure.Take) < Total(held.Take) {
			stuck = append(stuck, h)
		}
		if wanted.Take != nil {
			swap(line, []Span{held}, []Span{sure})
			p.setSpare(h, append(p.spareOf(h, h.Row.Committed), wanted.beyond(held)...))
			p.holds.covered = append(p.holds.covered, h)
		}
	}
	return short, stuck
}

// shortHolds returns, in order of start, the committed holds that begin while a lot is oversubscribed.
func (p *Planner) shortHolds(now int64) (short []*Hold) {
	free := p.base.Free(now, now+int64(PlanningLimit), nil)
	if len(free) == 1 || slices.Min(free) >= 0 {
		return nil
	}
	for _, h := range p.holds.placed {
		if h.Row.Committed != nil && !h.Uncleared() {
			from := max(now, h.Committed().From)
			free = p.base.Free(from, from+1, free)
			if slices.Min(free) < 0 {
				short = append(short, h)
			}
		}
	}
	slices.SortStableFunc(short, byStart)
	return short
}

// takeInstead returns what a hold can be sure of, and the lots that it wants if it is short
// of its own. It prefers nodes that nothing has claimed to those that may yet come free.
func (p *Planner) takeInstead(line *plan.Timeline, h *Hold, held Span) (sure, wanted []int32) {
	own, missing := slices.Clone(held.Take), int32(0)
	for lot, free := range line.Free(held.From, held.From+1, nil) {
		short := min(own[lot], max(0, -free))
		own[lot] -= short
		missing += short
	}
	if missing == 0 {
		return own, nil
	}
	room, hoped := line.Free(held.From, held.Until, nil), slices.Clone(own)
	for lot := range own {
		room[lot] = own[lot] + min(missing, max(0, room[lot]))
		if own[lot] == held.Take[lot] {
			hoped[lot] = min(own[lot]+missing, p.capacity[lot])
		}
	}
	needs := p.lots.Needs(h.part.Needs)
	if take := topUp(needs, own, room); take != nil {
		return take, take
	}
	return own, topUp(needs, own, hoped)
}

// topUp returns own and as few more of room as fill the needs, or nil. It changes room.
func topUp(needs []plan.Need, own, room []int32) []int32 {
	if !plan.Enough(needs, room) {
		return nil
	}
	for lot, most := range slices.Backward(room) {
		more := sort.Search(int(most-own[lot]), func(n int) bool {
			room[lot] = own[lot] + int32(n)
			return plan.Enough(needs, room)
		})
		room[lot] = min(most, own[lot]+int32(more))
	}
	return room
}

// RobsAnother reports whether failures have left too few nodes for both a hold, which has some spans, and a firmer one that starts
// while it runs. Until the first is armed both stay, since the nodes may return.
func (p *Planner) RobsAnother(h *Hold, own []Span, now int64) bool {
	held := h.Committed()
	hasRoom := func() bool { return slices.Min(p.base.Free(now, held.Until, nil)) >= 0 }
	if hasRoom() || !slices.ContainsFunc(p.holds.placed, func(other *Hold) bool { return other.firmness() > h.firmness() }) {
		return false
	}
	defer p.liftUncleared()()
	defer lift(p.base, idleOf(p.reservations.list))()
	if hasRoom() {
		return false
	}
	tried := 0
	return slices.ContainsFunc(p.holds.placed, func(other *Hold) bool {
		if other.firmness() <= h.firmness() || other.Row.Committed == nil || other.Uncleared() || other.Committed().From >= held.Until || tried == mostRobbed {
			return false
		}
		from := max(now, other.Committed().From)
		fitsWithout := func(lifted []Span) bool {
			swap(p.base, lifted, nil)
			defer swap(p.base, nil, lifted)
			return p.base.Fits(other.part.Needs, from, other.Committed().Until-from)
		}
		if fitsWithout(other.spans) {
			return false
		}
		tried++
		lifted := slices.Clone(other.spans)
		for _, lower := range p.holds.placed {
			if lower != h && !lower.Uncleared() && lower.firmness() < other.firmness() {
				lifted = append(lifted, lower.spans...)
			}
		}
		return !fitsWithout(lifted) && fitsWithout(append(lifted, own...))
	})
}

// mostRobbed bounds how many short holds that looks at, since each costs a look at every other.
const mostRobbed = 16
