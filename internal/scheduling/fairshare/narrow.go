package fairshare

import "slices"

// A ranked item has its rank at the top of the tree.
type ranked[T any] struct {
	rank
	item Item[T]
}

// Narrow makes a walk that is not detached yield only the given items from here on, as it would
// have: in order, and not those that it has passed. That costs nothing for the items between
// them. It gives up, and reports false, once it has done so much Work.
func (w *Walk[T]) Narrow(items []*Item[T], work int) bool {
	until := w.Work + work
	w.only = w.only[:0]
	for _, item := range items {
		if r := w.rankOf(item); !w.started || w.last.before(&r) {
			w.only = append(w.only, ranked[T]{r, *item})
		}
		if w.Work > until {
			return false
		}
	}
	slices.SortFunc(w.only, func(a, b ranked[T]) int {
		if a.before(&b.rank) {
			return -1
		}
		return 1
	})
	w.narrowed, w.onlyAt = true, 0
	return true
}

func (w *Walk[T]) nextOfOnly() *Item[T] {
	for w.onlyAt < len(w.only) {
		item := &w.only[w.onlyAt].item
		w.onlyAt++
		if !w.skips(item) {
			w.last = w.only[w.onlyAt-1].rank
			return item
		}
	}
	return nil
}

// rankOf works out the rank that a walk gives a queued item at the top of the tree.
func (w *Walk[T]) rankOf(item *Item[T]) rank {
	n := item.Owner
	ahead := n.queue.before(item)
	w.Work += heapWork + len(n.queue.blocks)/2
	for {
		r := n.meter().rank(item.rankAt(0), ahead)
		if n.parent.parent == nil {
			return r
		}
		w.Work += len(n.parent.active)
		for _, sibling := range n.parent.active {
			if sibling.node != n && sibling.before(&r) {
				ahead = ahead.plus(w.costAhead(sibling.node, &r))
			}
		}
		n = n.parent
	}
}

// costAhead sums the items below a node that come before a rank among its siblings.
func (w *Walk[T]) costAhead(n *Node[T], r *rank) (cost charge) {
	comesBefore := func(item *Item[T], spent charge) bool {
		own := n.meter().rank(item.rankAt(0), spent)
		return own.before(r)
	}
	if len(n.active) > 0 {
		if w.below == nil {
			w.below = &Walk[T]{}
		}
		w.below.begin(n)
		for item := w.below.Next(); item != nil && comesBefore(item, cost); item = w.below.Next() {
			cost = cost.plus(item.charge())
		}
		w.Work += w.below.Work
		return cost
	}
	for _, k := range n.queue.blocks {
		w.Work++
		if last := &k.items[len(k.items)-1]; comesBefore(last, cost.plus(k.sum).minus(last.charge())) {
			cost = cost.plus(k.sum)
			continue
		}
		for i := 0; comesBefore(&k.items[i], cost); i++ {
			cost = cost.plus(k.items[i].charge())
			w.Work++
		}
		break
	}
	return cost
}
