package child

import (
	"slices"
	"sort"

	"tutti/internal/contract/core"
	"tutti/internal/scheduling/plan"
)

// A hold counts nodes of certain lots. If those fail, it may be armed with others that
// nothing has booked, so new work must leave it enough of them. They are kept as spares,
// and not booked, because the failed nodes may return and others may not be free yet.

// coverShortfalls gives each hold that would be short at its start the spares to make that up.
func (c *Child) coverShortfalls(now core.Time) {
	for _, h := range c.covered {
		if h.part != nil && h.row.Committed != nil {
			c.setSpare(h, spareFor(h.committed()))
		}
	}
	c.covered = nil
	short, line := c.shortHolds(int64(now)), &c.pass.line
	if len(short) == 0 {
		return
	}
	line.CopyFrom(c.base)
	for _, h := range short {
		held := h.committed()
		held.from = max(held.from, int64(now))
		sure, wanted := held, held
		if sure.take, wanted.take = c.takeInstead(&line.Timeline, h, held); wanted.take != nil {
			swap(&line.Timeline, []span{held}, []span{sure})
			c.setSpare(h, append(spareFor(h.committed()), wanted.beyond(held)...))
			c.covered = append(c.covered, h)
		}
	}
}

// shortHolds returns, in order of start, the committed holds that begin while a lot is overbooked.
func (c *Child) shortHolds(now int64) (short []*hold) {
	free := c.base.Free(now, now+int64(planningLimit), nil)
	if len(free) == 1 || slices.Min(free) >= 0 {
		return nil
	}
	for _, h := range c.booked {
		if h.row.Committed != nil {
			from := max(now, h.committed().from)
			if free = c.base.Free(from, from+1, free); slices.Min(free) < 0 {
				short = append(short, h)
			}
		}
	}
	slices.SortStableFunc(short, byStart)
	return short
}

// takeInstead returns what a hold can be sure of, and the lots that it wants if it is short
// of its own. It prefers nodes that nothing has booked to those that may yet come free.
func (c *Child) takeInstead(line *plan.Timeline, h *hold, held span) (sure, wanted []int32) {
	own, missing := slices.Clone(held.take), int32(0)
	for lot, free := range line.Free(held.from, held.from+1, nil) {
		short := min(own[lot], max(0, -free))
		own[lot] -= short
		missing += short
	}
	if missing == 0 {
		return own, nil
	}
	room, hoped := line.Free(held.from, held.until, nil), slices.Clone(own)
	for lot := range own {
		room[lot] = own[lot] + min(missing, max(0, room[lot]))
		if own[lot] == held.take[lot] {
			hoped[lot] = min(own[lot]+missing, c.capacity[lot])
		}
	}
	needs := c.lots.Needs(h.part.needs)
	if take := topUp(needs, own, room); take != nil {
		return take, take
	}
	return own, topUp(needs, own, hoped)
}

// topUp returns own and as few more of room as fill the needs, or nil. It changes room.
func topUp(needs []plan.Need, own, room []int32) []int32 {
	if takeFrom(needs, room) == nil {
		return nil
	}
	for lot, most := range slices.Backward(room) {
		more := sort.Search(int(most-own[lot]), func(n int) bool {
			room[lot] = own[lot] + int32(n)
			return takeFrom(needs, room) != nil
		})
		room[lot] = min(most, own[lot]+int32(more))
	}
	return room
}
