package fairshare

import (
	"cmp"
	"maps"
	"slices"

	"tutti/api/tuttiv1"
)

// Standings describes every member that the site file lists or that has jobs or
// usage, in the order in which their next jobs would rank. The weights divide the
// cluster among those members. Members whose usage puts them level have the same rank.
func (t *Tree[T]) Standings() []*tuttiv1.Standing {
	type row struct {
		*tuttiv1.Standing
		levels []float64
	}
	members := t.claimants()
	counted, weightBelow := map[*Node[T]]bool{}, map[*Node[T]]float64{}
	rows := make([]row, len(members))
	for i, member := range members {
		rows[i].Standing = &tuttiv1.Standing{
			Account: member.Account, User: member.User, Share: 1, Usage: member.usage(), Queued: member.waiting,
		}
		for n := member; n.parent != nil; n = n.parent {
			if !counted[n] {
				weightBelow[n.parent] += n.weight
			}
			counted[n] = true
		}
	}
	for i, member := range members {
		r := &rows[i]
		for n := member; n.parent != nil; n = n.parent {
			r.Share *= n.weight / weightBelow[n.parent]
			// Without trailing zeros, members at different depths can be level.
			if level := n.usage() / n.weight; level > 0 {
				r.levels = append(r.levels, level)
			}
		}
		slices.Reverse(r.levels)
	}
	slices.SortFunc(rows, func(a, b row) int {
		return cmp.Or(slices.Compare(a.levels, b.levels), cmp.Compare(a.Account, b.Account), cmp.Compare(a.User, b.User))
	})
	standings := make([]*tuttiv1.Standing, len(rows))
	for i, r := range rows {
		r.Rank = int32(i + 1)
		if i > 0 && slices.Equal(r.levels, rows[i-1].levels) {
			r.Rank = rows[i-1].Rank
		}
		standings[i] = r.Standing
	}
	return standings
}

// claimants returns the members that have a standing. One that has only asked for
// a plan has none, and a new leader would not know of it.
func (t *Tree[T]) claimants() (members []*Node[T]) {
	for _, account := range slices.Sorted(maps.Keys(t.config)) {
		for _, user := range slices.Sorted(maps.Keys(t.config[account].Users)) {
			t.Member(account, user)
		}
	}
	for _, n := range t.nodes {
		_, listed := t.config[n.Account].Users[n.User]
		if n.User != "" && (listed || n.usage() > 0 || !n.queue.empty()) {
			members = append(members, n)
		}
	}
	return members
}
