package fairshare

import (
	"slices"

	"tutti/internal/core"
)

// A Walk yields a tree's items in rank order, at a cost that depends on how
// far it goes. Each item counts against its owner once it has been yielded, so
// owners interleave. The tree's queues must not change during a walk, unless the
// walk is detached.
//
// Every account is a heap of the nodes below it, keyed by their next items.
type Walk[T any] struct {
	cursors []cursor[T]
	keys    []key
	started bool
	longest []int64
}

// A cursor is a node's state in a walk. A member has items left, and an account
// has the heap keys[first:first+count].
type cursor[T any] struct {
	node         *Node[T]
	usage        float64
	shares       float64
	items        []Item[T]
	first, count int32
}

// A key is the rank of a cursor's next item.
type key struct {
	standing  float64
	submitted core.Time
	id        uint64
	priority  int32
	cursor    int32
}

func (a *key) before(b *key) bool {
	switch {
	case a.priority != b.priority:
		return a.priority > b.priority
	case a.standing != b.standing:
		return a.standing < b.standing
	case a.submitted != b.submitted:
		return a.submitted < b.submitted
	}
	return a.id < b.id
}

// Reset starts a walk of t, reusing the walk's memory.
func (w *Walk[T]) Reset(t *Tree[T]) {
	w.cursors, w.keys, w.started, w.longest = w.cursors[:0], w.keys[:0], false, nil
	w.open(&t.root)
}

func (w *Walk[T]) open(n *Node[T]) int32 {
	index, first, count := int32(len(w.cursors)), len(w.keys), len(n.active)
	w.cursors = append(w.cursors, cursor[T]{n, n.usage(), n.shares, n.items, int32(first), int32(count)})
	if count == 0 {
		return index
	}
	w.keys = slices.Grow(w.keys, count)[:first+count]
	for i, child := range n.active {
		k := w.keyOf(w.open(child))
		w.keys[first+i] = k
	}
	for i := count/2 - 1; i >= 0; i-- {
		siftDown(w.keys[first:first+count], i)
	}
	return index
}

func (w *Walk[T]) keyOf(index int32) key {
	c := &w.cursors[index]
	if c.count > 0 {
		k := w.keys[c.first]
		k.standing, k.cursor = c.usage/c.shares, index
		return k
	}
	item := &c.items[0]
	return key{c.usage / c.shares, item.Submitted, item.ID, item.Priority, index}
}

// Detach copies the queues, so that the tree may change while the walk goes on,
// on any goroutine.
func (w *Walk[T]) Detach() {
	for i := range w.cursors {
		w.cursors[i].items = slices.Clone(w.cursors[i].items)
	}
}

// Keep makes the walk skip each item that is longer than longest[item.Kind]. A
// skipped item still counts against its owner, so the others keep their order.
// The caller may lower the limits as the walk goes on.
func (w *Walk[T]) Keep(longest []int64) { w.longest = longest }

func (w *Walk[T]) skips(item *Item[T]) bool {
	return w.longest != nil && item.Length > w.longest[item.Kind]
}

// Next returns the next item, or nil after the last.
func (w *Walk[T]) Next() *Item[T] {
	root := &w.cursors[0]
	for ; root.count > 0; w.started = true {
		if w.started {
			w.advance(root, true)
		}
		if root.count > 0 && !w.skips(w.head(root)) {
			w.started = true
			return w.head(root)
		}
	}
	return nil
}

func (w *Walk[T]) head(c *cursor[T]) *Item[T] {
	for c.count > 0 {
		c = &w.cursors[w.keys[c.first].cursor]
	}
	return &c.items[0]
}

// skip moves a node at the top of the tree past the items that the walk skips.
// Further down, that would charge the accounts above before their time.
func (w *Walk[T]) skip(c *cursor[T]) {
	for c.count > 0 && w.skips(w.head(c)) {
		w.advance(c, false)
	}
	n, usage := 0, c.usage
	for ; n < len(c.items) && w.skips(&c.items[n]); n++ {
		usage += float64(c.items[n].Cost)
	}
	c.items, c.usage = c.items[n:], usage
}

// advance charges the first item below c to every node on its path, and moves
// past it.
func (w *Walk[T]) advance(c *cursor[T], isRoot bool) (cost float64) {
	if c.count == 0 {
		cost, c.items = float64(c.items[0].Cost), c.items[1:]
		c.usage += cost
		return cost
	}
	heap := w.keys[c.first : c.first+c.count]
	top := &w.cursors[heap[0].cursor]
	cost = w.advance(top, false)
	if isRoot {
		w.skip(top)
	}
	c.usage += cost
	if top.count == 0 && len(top.items) == 0 {
		c.count--
		heap[0], heap = heap[c.count], heap[:c.count]
	} else {
		heap[0] = w.keyOf(heap[0].cursor)
	}
	siftDown(heap, 0)
	return cost
}

// Standings returns, for the item that Next last returned, its owner's path from
// the top of the tree and the usage for each share at each step of it.
func (w *Walk[T]) Standings() (path []string, standings []float64) {
	for c := &w.cursors[0]; c.count > 0; {
		k := w.keys[c.first]
		c = &w.cursors[k.cursor]
		name := c.node.User
		if name == "" {
			name = "account " + c.node.Account
		}
		path, standings = append(path, name), append(standings, k.standing)
	}
	return path, standings
}

func siftDown(heap []key, i int) {
	for {
		child := 2*i + 1
		if child >= len(heap) {
			return
		}
		if child+1 < len(heap) && heap[child+1].before(&heap[child]) {
			child++
		}
		if !heap[child].before(&heap[i]) {
			return
		}
		heap[i], heap[child] = heap[child], heap[i]
		i = child
	}
}
