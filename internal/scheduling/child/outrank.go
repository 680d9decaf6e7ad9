package child

import (
	"cmp"
	"slices"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/plan"
)

// yieldToPriority gives up the holds that stand in the way of entries with a
// higher admin priority. It plans those entries as if the lower holds were not
// there, and then sees which of the holds still fit.
func (c *Child) yieldToPriority(now core.Time) {
	if len(c.booked) == 0 {
		return
	}
	lowest := slices.MinFunc(c.booked, func(a, b *hold) int { return cmp.Compare(a.part.Priority, b.part.Priority) }).part.Priority
	if c.tree.TopPriority() <= lowest {
		return
	}
	starts := c.startsAbove(lowest, now, c.base, nil)
	c.dropSparesInTheWay(lowest, now, starts)
	line, walk, y := &c.pass.line, &c.pass.walk, &c.yielding
	line.Reset(c.running, int64(now))
	y.squeezed.CopyFrom(c.base)
	upper, last := y.sortOut(c.booked, lowest)

	var losers []*hold
	keep := func(h *hold) {
		if c.stillFits(h.committed(), now) {
			h.committed().reserve(&line.Timeline)
		} else {
			losers = append(losers, h)
		}
	}
	clashes := false
	walk.Reset(c.tree)
	for item := walk.Next(); item != nil && item.Priority > lowest; item = walk.Next() {
		for ; len(upper) > 0 && item.Priority <= upper[0].part.Priority; upper = upper[1:] {
			keep(upper[0])
		}
		if item.Value.displaces() {
			clashes = y.squeeze(reserveEarliest(line, &item.Value.request, int64(now), last, nil)) || clashes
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
	if len(losers) == 0 || slices.Equal(starts, c.startsAbove(lowest, now, c.base, losers)) {
		return
	}
	for _, h := range losers {
		c.release(h, wire.Outcome_OUTCOME_NOT_STARTED, "a job with a higher admin priority took its nodes")
	}
}

// dropSparesInTheWay gives up lower holds' spare nodes if they delay a higher
// entry. Otherwise a hold could be offered the room that the entry wants, lose it,
// and be offered it again, without end.
func (c *Child) dropSparesInTheWay(lowest int32, now core.Time, withoutSpares []int64) {
	if slices.Equal(c.startsAbove(lowest, now, c.padded, nil), withoutSpares) {
		return
	}
	for _, h := range c.booked {
		if h.part.Priority < c.tree.TopPriority() {
			c.setSpare(h, nil)
		}
	}
}

// startsAbove returns the reserved starts of the entries above a priority, as they
// would be on a layer without some holds.
func (c *Child) startsAbove(priority int32, now core.Time, layer *plan.Timeline, gone []*hold) (starts []int64) {
	line, walk := &c.pass.line, &c.pass.walk
	line.Reset(layer, int64(now))
	for _, h := range gone {
		swap(&line.Timeline, h.spans, nil)
	}
	walk.Reset(c.tree)
	for item := walk.Next(); item != nil && item.Priority > priority; item = walk.Next() {
		if item.Value.displaces() {
			starts = append(starts, reserveEarliest(line, &item.Value.request, int64(now), int64(now.Add(planningLimit)), nil).from)
		}
	}
	return starts
}

// yielding is memory that yieldToPriority reuses.
type yielding struct {
	// lowest lists the holds of the lowest priority that could yield.
	lowest []*hold
	// squeezed is base with the higher entries laid on top, whether or not they fit.
	squeezed plan.Timeline
}

// sortOut returns the holds above the lowest priority, in order, and when the last
// of all ends. It leaves out those that are being decided, until they have been.
func (y *yielding) sortOut(booked []*hold, lowest int32) (upper []*hold, last int64) {
	y.lowest = y.lowest[:0]
	for _, h := range booked {
		switch {
		case h.row.Tentative != nil:
			continue
		case h.part.Priority > lowest:
			upper = append(upper, h)
		default:
			y.lowest = append(y.lowest, h)
		}
		last = max(last, h.spans[0].until)
	}
	slices.SortFunc(upper, byClaim)
	return upper, last
}

func byClaim(a, b *hold) int {
	return cmp.Or(cmp.Compare(b.part.Priority, a.part.Priority), cmp.Compare(a.spans[0].from, b.spans[0].from))
}

// squeeze lays s down, and reports whether that takes nodes that are not there.
func (y *yielding) squeeze(s span) bool {
	s.reserve(&y.squeezed)
	free := y.squeezed.Free(s.from, s.until, nil)
	for class, n := range s.take {
		if n > 0 && free[class] < 0 {
			return true
		}
	}
	return false
}

// stillFits reports whether a hold has the room that it has in base. One that is
// short only because nodes are down stays, since they may return in time.
func (c *Child) stillFits(held span, now core.Time) bool {
	from := max(held.from, int64(now))
	before := c.base.Free(from, held.until, nil)
	for class, free := range c.pass.line.Free(from, held.until, nil) {
		if held.take[class] > 0 && free-held.take[class] < min(0, before[class]) {
			return false
		}
	}
	return true
}

// displaces reports whether the entry is ready to take nodes from a lower hold. A
// part that is still waiting for its partners is not.
func (e *entry) displaces() bool {
	pt := e.part
	return pt == nil || pt.hold == nil && pt.state == asked && !pt.ask.Dry
}
