package child

import (
	"cmp"
	"slices"

	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/plan"
)

// rebook lays the holds down again after an admin has taken nodes away. Each keeps
// its start if any nodes are left for it, and otherwise negotiates again. heirs
// leads from the lots that the holds took to the present ones.
//
// All keep to their own nodes before any looks elsewhere, so that a hold that was
// not touched cannot lose its room to one that was.
func (c *Child) rebook(heirs plan.Lots, why string) {
	holds := slices.Clone(c.booked)
	slices.SortStableFunc(holds, byStart)
	for _, h := range holds {
		c.setSpans(h, nil)
	}
	down := c.fleet.InService()
	for lot, up := range c.capacity {
		down[lot] -= up
	}
	holds = slices.DeleteFunc(holds, func(h *hold) bool {
		return c.refit(h, down, func(b *booking) (needs []plan.Need) {
			for lot, n := range b.Take {
				if n > 0 {
					needs = append(needs, plan.Need{Nodes: n, Classes: []int32{int32(lot)}})
				}
			}
			return heirs.Needs(needs)
		})
	})
	for _, h := range holds {
		if !c.refit(h, down, func(*booking) []plan.Need { return c.lots.Needs(h.part.needs) }) {
			c.release(h, wire.Outcome_OUTCOME_NOT_STARTED, why)
		}
	}
	c.replan()
}

func byStart(a, b *hold) int { return cmp.Compare(a.bookings()[0].Start, b.bookings()[0].Start) }

// refit lays a hold down at its own times, if there is room for its needs by lot.
// It counts on nodes that are down if it must, since they may return in time.
func (c *Child) refit(h *hold, down []int32, needs func(*booking) []plan.Need) bool {
	var takes [][]int32
	for _, b := range h.bookings() {
		s := h.spanOf(b)
		free := c.base.Free(max(s.from, int64(c.env.Now())), s.until, nil)
		take := takeFrom(needs(b), free)
		if take == nil {
			for lot, n := range down {
				free[lot] += n
			}
			take = takeFrom(needs(b), free)
		}
		if take == nil || takeFrom(c.lots.Needs(h.part.needs), take) == nil {
			return false
		}
		takes = append(takes, take)
	}
	changed := false
	for i, b := range h.bookings() {
		changed, b.Take = changed || !slices.Equal(b.Take, takes[i]), takes[i]
	}
	if c.laySpans(h); changed {
		c.saveHold(h)
	}
	return true
}
