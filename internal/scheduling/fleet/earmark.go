package fleet

import (
	"cmp"
	"slices"
	"time"

	"tutti/internal/contract/core"
)

// A parcel's node is earmarked. Its own run takes it first, and leads from it. Others take it only if no other is free, so the plan need not know.

// Earmark finds a parcel a node among some lots that will be empty by a time, unless it has one.
func (f *Fleet) Earmark(id RunID, lots []int, by core.Time) {
	c := f.parcelOf[id]
	if c == nil || f.env.Now() < c.searchAt || c.to != nil && slices.Contains(lots, f.pool.nodes[c.node].bin.lot) && f.emptyBy(c.node, by) {
		return
	}
	taken := map[int32]bool{}
	for _, other := range f.parcels {
		taken[other.node] = taken[other.node] || other.to != nil
	}
	for _, lot := range lots {
		nodes := f.pool.order[lot]
		for range nodes {
			f.lastEarmark++
			if n := nodes[f.lastEarmark%len(nodes)]; f.emptyBy(n, by) && !taken[n] {
				f.address(c, n)
				return
			}
		}
	}
	c.searchAt = f.env.Now().Add(time.Second)
}

func (f *Fleet) emptyBy(n int32, by core.Time) bool {
	node := &f.pool.nodes[n]
	if s := node.share; s != nil && core.Time(s.run.row.Start+s.run.row.Task.GetLimit()) > by {
		return false
	}
	return node.bin.open && node.berth == nil && !node.down && !node.stray && node.drained == ""
}

// addressAmong sends a run's parcel, if it has one, to one of the nodes that it would take.
func (f *Fleet) addressAmong(id RunID, own []int32) {
	if c := f.parcelOf[id]; c != nil && len(own) > 0 {
		agent := f.addressee(id)
		f.address(c, own[max(0, slices.IndexFunc(own, func(n int32) bool { return f.agentOf(n) == agent }))])
	}
}

// addressee returns the agent that a run's script is being sent to, or zero.
func (f *Fleet) addressee(id RunID) int {
	if c := f.parcelOf[id]; c != nil && c.to != nil {
		return c.to.number
	}
	return 0
}

// pickHeeding is pickFree with heed to the earmarks.
func (f *Fleet) pickHeeding(id RunID, take []int32, preferred int) []int32 {
	for _, c := range f.parcels {
		node := &f.pool.nodes[c.node]
		if lot := node.bin.lot; c.to != nil && c.run != id && node.isEmpty() && lot < len(take) && f.pool.free[lot] > take[lot] {
			f.pool.setEmpty(node, false)
			defer f.pool.setEmpty(node, true) //nolint:gocritic // All stay hidden for the pick.
		}
	}
	return f.pickFree(id.Job, take, cmp.Or(preferred, f.addressee(id)))
}
