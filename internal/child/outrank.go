package child

import (
	"cmp"
	"slices"

	"tutti/internal/core"
	"tutti/internal/wire"
)

// yieldToPriority gives up the holds that stand in the way of entries with a
// higher admin priority. It plans those entries as if the lower holds were not
// there, and then sees which of the holds still fit.
func (c *Child) yieldToPriority(now core.Time) {
	if len(c.booked) == 0 {
		return
	}
	lowest := slices.MinFunc(c.booked, func(a, b *hold) int { return cmp.Compare(a.part.Priority, b.part.Priority) })
	if c.tree.TopPriority() <= lowest.part.Priority {
		return
	}
	lifted := slices.DeleteFunc(slices.Clone(c.booked), func(h *hold) bool { return h.row.Tentative != nil })
	slices.SortFunc(lifted, func(a, b *hold) int {
		return cmp.Or(cmp.Compare(b.part.Priority, a.part.Priority), cmp.Compare(a.committed().from, b.committed().from))
	})
	line, walk := &c.pass.line, &c.pass.walk
	line.Reset(c.base, int64(now))
	var last int64
	for _, h := range lifted {
		h.committed().release(&line.Timeline)
		last = max(last, h.committed().until)
	}

	var losers []*hold
	walk.Reset(c.tree)
	for item := walk.Next(); len(lifted) > 0; item = walk.Next() {
		for len(lifted) > 0 && (item == nil || item.Priority <= lifted[0].part.Priority) {
			if h := lifted[0]; c.stillFits(h.committed(), now) {
				h.committed().reserve(&line.Timeline)
			} else {
				losers = append(losers, h)
			}
			lifted = lifted[1:]
		}
		if item != nil && item.Value.displaces() {
			reserveEarliest(line, &item.Value.request, int64(now), last)
		}
	}
	for _, h := range losers {
		c.release(h, wire.Outcome_OUTCOME_NOT_STARTED, "a job with a higher admin priority took its nodes")
	}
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
