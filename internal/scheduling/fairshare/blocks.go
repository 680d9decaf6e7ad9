package fairshare

import (
	"slices"
	"sort"
)

// blockItems is the most items in a block. One user may have 100,000 jobs, and
// each change moves only those of one block.
const blockItems = 128

// A queue is one member's items, in order.
//
// Detached walks share its memory. Each starts a new era of the tree, and a list
// or block from an earlier era is copied before it is changed.
type queue[T any] struct {
	blocks []block[T]
	era    uint64
}

// A block is never empty.
type block[T any] struct {
	items []Item[T]
	sum   charge
	era   uint64
}

func (q *queue[T]) empty() bool { return len(q.blocks) == 0 }

// search returns where an item is, or belongs, in a queue that is not empty.
func (q *queue[T]) search(item *Item[T]) (b, i int) {
	b = len(q.blocks) - 1
	// A new submission goes last, and a large cancel or hold takes the last first.
	switch items := q.blocks[b].items; compareOwn(&items[len(items)-1], item) {
	case -1:
		return b, len(items)
	case 0:
		return b, len(items) - 1
	}
	b = sort.Search(b, func(b int) bool { return compareOwn(&q.blocks[b+1].items[0], item) > 0 })
	items := q.blocks[b].items
	return b, sort.Search(len(items), func(i int) bool { return compareOwn(&items[i], item) >= 0 })
}

// holds reports whether search has found the item itself.
func (q *queue[T]) holds(item *Item[T], b, i int) bool {
	return i < len(q.blocks[b].items) && q.blocks[b].items[i].ID == item.ID
}

// find is search for an item that must be there.
func (q *queue[T]) find(item *Item[T]) (b, i int) {
	b, i = q.search(item)
	if !q.holds(item, b, i) {
		panic("fairshare: the item is not queued")
	}
	return b, i
}

// own returns a block that no detached walk can see.
func (q *queue[T]) own(b int, era uint64) *block[T] {
	if q.era != era {
		q.blocks, q.era = slices.Clone(q.blocks), era
	}
	k := &q.blocks[b]
	if k.era != era {
		k.items, k.era = slices.Clone(k.items), era
	}
	return k
}

// insert adds an item, and reports whether it is the first.
func (q *queue[T]) insert(item *Item[T], era uint64) (first bool) {
	if q.empty() {
		q.blocks, q.era = []block[T]{{[]Item[T]{*item}, item.charge(), era}}, era
		return true
	}
	b, i := q.search(item)
	k := q.own(b, era)
	if i == blockItems {
		// Leaving the block full packs a queue that grows at its end.
		q.blocks = slices.Insert(q.blocks, b+1, block[T]{append(make([]Item[T], 0, blockItems), *item), item.charge(), era})
		return false
	}
	k.items, k.sum = slices.Insert(k.items, i, *item), k.sum.plus(item.charge())
	if len(k.items) > blockItems {
		later := slices.Clone(k.items[blockItems/2:])
		clear(k.items[blockItems/2:])
		sum := chargeOf(later)
		k.items, k.sum = k.items[:blockItems/2], k.sum.minus(sum)
		q.blocks = slices.Insert(q.blocks, b+1, block[T]{later, sum, era})
	}
	return b == 0 && i == 0
}

// remove takes out an item, and reports whether it was the first.
func (q *queue[T]) remove(item *Item[T], era uint64) (first bool) {
	b, i := q.find(item)
	k := q.own(b, era)
	k.items, k.sum = slices.Delete(k.items, i, i+1), k.sum.minus(item.charge())
	if len(k.items) == 0 {
		q.blocks = slices.Delete(q.blocks, b, b+1)
	}
	return b == 0 && i == 0
}

// before sums the items that come before a queued one.
func (q *queue[T]) before(item *Item[T]) charge {
	b, i := q.find(item)
	// A new item is at the far end of a queue that may be long.
	if b == len(q.blocks)-1 {
		return item.Owner.queued.minus(chargeOf(q.blocks[b].items[i:]))
	}
	sum := chargeOf(q.blocks[b].items[:i])
	for k := range q.blocks[:b] {
		sum = sum.plus(q.blocks[k].sum)
	}
	return sum
}
