package fairshare

import (
	"cmp"
	"slices"

	"tutti/api/tuttiv1"
)

// Standings describes every member, in the order in which their next jobs would
// rank. Members whose usage puts them level have the same rank.
func (t *Tree[T]) Standings() []*tuttiv1.Standing {
	type row struct {
		*tuttiv1.Standing
		levels []float64
	}
	var rows []row
	for _, member := range t.nodes {
		if member.User == "" {
			continue
		}
		r := row{Standing: &tuttiv1.Standing{Account: member.Account, User: member.User, Share: 1, Usage: member.usage()}}
		for _, k := range member.queue.blocks {
			for _, item := range k.items {
				if item.Held {
					r.Usage += float64(item.Cost)
				} else {
					r.Queued++
				}
			}
		}
		r.levels = []float64{r.Usage / member.shares}
		for n := member; n.parent != nil; n = n.parent {
			r.Share *= n.shares / n.parent.childShares
			if n != member {
				r.levels = append(r.levels, n.usage()/n.shares)
			}
		}
		slices.Reverse(r.levels)
		rows = append(rows, r)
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
