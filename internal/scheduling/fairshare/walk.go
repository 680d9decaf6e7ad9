package fairshare

import "slices"

// A Walk yields a tree's items in rank order, at a cost that depends on how
// far it goes. Each item counts against its owner once it has been yielded, so
// owners interleave. The tree must not change during a walk, unless the walk is
// detached.
//
// Every account that the walk has reached has a heap of the nodes below it. That
// begins with only the top of the account's contenders, and takes in the two
// below a contender when it comes first. None that is left out can rank higher.
type Walk[T any] struct {
	tree *Tree[T]
	// These two have room for the whole tree, so they never move.
	cursors []cursor[T]
	keys    []key
	// started is set once an item has been yielded, and last is its rank. moveOn is set
	// while the heaps still have it first.
	started, moveOn bool
	last            rank
	longest         []int64

	// Work counts the items that have been skipped, and heapWork for each turn of a heap.
	// Once it reaches PauseAt, unless that is zero, Next returns nil instead of skipping more.
	Work, PauseAt int

	// Once the walk is narrowed, only[onlyAt:] is all that is left of it.
	narrowed bool
	only     []ranked[T]
	onlyAt   int
	below    *Walk[T]
}

const heapWork = 12

// A cursor is a node's state in a walk. A member has items left, and then more
// blocks. An account has a heap, whose first key has a cursor.
type cursor[T any] struct {
	node *Node[T]
	meter
	spent  charge // the items that it has passed
	items  []Item[T]
	blocks []block[T]
	heap   []key
}

// A key is the rank of a node's next item. Its cursor is an index, or else the
// complement of the node's slot, if the walk has not reached it.
type key struct {
	rank
	cursor int32
}

// Reset starts a walk of t, reusing the walk's memory.
func (w *Walk[T]) Reset(t *Tree[T]) { w.begin(&t.root) }

func (w *Walk[T]) begin(top *Node[T]) {
	t := top.tree
	clear(w.cursors)
	clear(w.only)
	w.cursors, w.keys = slices.Grow(w.cursors[:0], 1+len(t.nodes)), slices.Grow(w.keys[:0], len(t.nodes))
	w.tree, w.started, w.moveOn, w.narrowed, w.longest, w.Work, w.PauseAt = t, false, false, false, nil, 0, 0
	w.open(top, false)
}

// Detach lets the tree change while the walk goes on, on any goroutine.
func (w *Walk[T]) Detach() {
	if w.narrowed {
		return
	}
	var slots []int
	for i := range len(w.cursors) {
		c := &w.cursors[i]
		for k := range c.heap {
			if slot := int(^c.heap[k].cursor); slot >= 0 {
				c.heap[k].cursor = w.open(c.node.active[slot].node, true)
				slots = append(slots, 2*slot+1, 2*slot+2)
			}
		}
		for ; len(slots) > 0; slots = slots[1:] {
			if slot := slots[0]; slot < len(c.node.active) {
				below := c.node.active[slot]
				c.heap = append(c.heap, key{below.rank, w.open(below.node, true)})
				siftUp(c.heap, len(c.heap)-1)
				slots = append(slots, 2*slot+1, 2*slot+2)
			}
		}
	}
	w.tree.era++
}

// open returns a new cursor for n. If whole is set, it opens everything below.
func (w *Walk[T]) open(n *Node[T], whole bool) int32 {
	index, first := len(w.cursors), len(w.keys)
	w.cursors = append(w.cursors, cursor[T]{node: n, meter: n.meter(), blocks: n.queue.blocks})
	c := &w.cursors[index]
	w.keys = w.keys[:first+len(n.active)]
	c.heap = w.keys[first:first]
	switch {
	case len(n.active) == 0:
		c.nextBlock()
	case whole:
		for _, below := range n.active {
			c.heap = append(c.heap, key{below.rank, w.open(below.node, true)})
		}
	default:
		c.admit(0)
		w.reach(c)
	}
	return int32(index)
}

// admit adds one of an account's contenders to its heap.
func (c *cursor[T]) admit(slot int) {
	if slot < len(c.node.active) {
		c.heap = append(c.heap, key{c.node.active[slot].rank, ^int32(slot)})
		siftUp(c.heap, len(c.heap)-1)
	}
}

// reach gives a cursor to the first key in an account's heap, if it has none.
func (w *Walk[T]) reach(c *cursor[T]) {
	if len(c.heap) > 0 && c.heap[0].cursor < 0 {
		slot := int(^c.heap[0].cursor)
		c.heap[0].cursor = w.open(c.node.active[slot].node, false)
		c.admit(2*slot + 1)
		c.admit(2*slot + 2)
	}
}

// nextBlock refills a member's items once they have run out.
func (c *cursor[T]) nextBlock() {
	if len(c.items) == 0 && len(c.blocks) > 0 {
		c.items, c.blocks = c.blocks[0].items, c.blocks[1:]
	}
}

// Keep makes the walk skip each item that is longer than longest[item.Kind]. A
// skipped item still counts against its owner, so the others keep their order.
// The caller may lower the limits as the walk goes on.
func (w *Walk[T]) Keep(longest []int64) { w.longest = longest }

func (w *Walk[T]) skips(item *Item[T]) bool {
	return w.longest != nil && item.Length > w.longest[item.Kind]
}

// Next returns the next item. It returns nil after the last, and at a pause.
func (w *Walk[T]) Next() *Item[T] {
	if w.narrowed {
		return w.nextOfOnly()
	}
	root := &w.cursors[0]
	for ; len(root.heap) > 0; w.moveOn = true {
		if w.moveOn {
			w.moveOn = false
			w.advance(root, true)
			if len(root.heap) == 0 {
				break
			}
		}
		if item := w.head(root); !w.skips(item) {
			w.started, w.moveOn, w.last = true, true, root.heap[0].rank
			return item
		}
		if w.Paused() {
			break
		}
	}
	return nil
}

// Paused reports whether Next has stopped for PauseAt, and has more to give.
func (w *Walk[T]) Paused() bool {
	return !w.narrowed && w.PauseAt != 0 && w.Work >= w.PauseAt && len(w.cursors[0].heap) > 0
}

func (w *Walk[T]) head(c *cursor[T]) *Item[T] {
	for len(c.heap) > 0 {
		c = &w.cursors[c.heap[0].cursor]
	}
	return &c.items[0]
}

// skip moves a node at the top of the tree past the items that the walk skips.
// Further down, that would charge the accounts above before their time.
func (w *Walk[T]) skip(c *cursor[T]) {
	for len(c.heap) > 0 && w.skips(w.head(c)) && !w.Paused() {
		w.advance(c, false)
	}
	for len(c.items) > 0 && w.skips(&c.items[0]) && !w.Paused() {
		n, spent := 0, c.spent
		for ; n < len(c.items) && w.skips(&c.items[n]); n++ {
			spent = spent.plus(c.items[n].charge())
		}
		c.items, c.spent, w.Work = c.items[n:], spent, w.Work+n
		c.nextBlock()
	}
}

// advance charges the first item below c to every node on its path, and moves
// past it.
func (w *Walk[T]) advance(c *cursor[T], isRoot bool) (cost charge) {
	if len(c.heap) == 0 {
		cost, c.items = c.items[0].charge(), c.items[1:]
		c.spent = c.spent.plus(cost)
		c.nextBlock()
		return cost
	}
	w.Work += heapWork
	first := &c.heap[0]
	top := &w.cursors[first.cursor]
	cost = w.advance(top, false)
	if isRoot {
		w.skip(top)
	}
	c.spent = c.spent.plus(cost)
	switch {
	case len(top.heap) > 0:
		first.rank = top.rank(top.heap[0].rank, top.spent)
	case len(top.items) > 0:
		first.rank = top.rank(top.items[0].rankAt(0), top.spent)
	default:
		last := len(c.heap) - 1
		*first, c.heap = c.heap[last], c.heap[:last]
	}
	siftDown(c.heap, 0)
	w.reach(c)
	return cost
}

// Standings returns, for the item that Next last returned, its owner's path from
// the top of the tree and the usage for each unit of weight at each step of it.
func (w *Walk[T]) Standings() (path []string, standings []float64) {
	for c := &w.cursors[0]; len(c.heap) > 0; {
		k := c.heap[0]
		c = &w.cursors[k.cursor]
		name := c.node.User
		if name == "" {
			name = "account " + c.node.Account
		}
		path, standings = append(path, name), append(standings, k.standing)
	}
	return path, standings
}

func siftUp(heap []key, i int) {
	for parent := (i - 1) / 2; i > 0 && heap[i].before(&heap[parent].rank); i, parent = parent, (parent-1)/2 {
		heap[i], heap[parent] = heap[parent], heap[i]
	}
}

func siftDown(heap []key, i int) {
	for {
		child := 2*i + 1
		if child >= len(heap) {
			return
		}
		if child+1 < len(heap) && heap[child+1].before(&heap[child].rank) {
			child++
		}
		if !heap[child].before(&heap[i].rank) {
			return
		}
		heap[i], heap[child] = heap[child], heap[i]
		i = child
	}
}
