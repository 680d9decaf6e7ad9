package planner

import (
	"cmp"
	"slices"

	"tutti/internal/scheduling/plan"
)

// Rebook lays the holds down again after an admin has taken nodes away. Each keeps
// its start if any nodes are left for it, and is otherwise passed to lost. heirs
// leads from the lots that the holds took to the present ones.
//
// All keep to their own nodes before any looks elsewhere, so that a hold that was
// not touched cannot lose its room to one that was. Where a lot has too few, bookings and higher priorities keep them.
func (p *Planner) Rebook(heirs plan.Lots, inService []int32, changed, lost func(*Hold)) {
	p.loseFallbacks()
	holds := slices.Clone(p.holds.placed)
	slices.SortStableFunc(holds, func(a, b *Hold) int { return cmp.Or(cmp.Compare(b.firmness(), a.firmness()), byStart(a, b)) })
	for _, h := range holds {
		p.setSpans(h, nil)
	}
	down := slices.Clone(inService)
	for lot, up := range p.capacity {
		down[lot] -= up
	}
	holds = slices.DeleteFunc(holds, func(h *Hold) bool {
		return p.refit(h, down, changed, func(b *Claim) (needs []plan.Need) {
			for lot, n := range b.Take {
				if n > 0 {
					needs = append(needs, plan.Need{Nodes: n, Classes: []int32{int32(lot)}})
				}
			}
			return heirs.Needs(needs)
		})
	})
	for _, h := range holds {
		if !p.refit(h, down, changed, func(*Claim) []plan.Need { return p.lots.Needs(h.part.Needs) }) {
			lost(h)
		}
	}
	p.Replan()
}

// byStart puts the older workflow first, of two with one start.
func byStart(a, b *Hold) int {
	return cmp.Or(cmp.Compare(a.Claims()[0].Start, b.Claims()[0].Start), cmp.Compare(a.Row.Part.Job, b.Row.Part.Job))
}

// refit lays a hold down at its own times, if there is room for its needs by lot.
// It counts on nodes that are down if it must, since they may return in time.
func (p *Planner) refit(h *Hold, down []int32, changed func(*Hold), needs func(*Claim) []plan.Need) bool {
	var takes [][]int32
	for _, b := range h.Claims() {
		s := h.SpanOf(b)
		free := p.base.Free(max(s.From, int64(p.env.Now())), s.Until, nil)
		take := takeFrom(needs(b), free)
		if take == nil {
			for lot, n := range down {
				free[lot] += n
			}
			take = takeFrom(needs(b), free)
		}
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
