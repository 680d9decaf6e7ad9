package fairshare

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"tutti/internal/core"
)

// An Item is something that waits for nodes. A queue keeps copies side by side,
// so that a walk follows no pointers. The fields must not change while the item
// is queued, except through SetKind.
type Item[T any] struct {
	ID        uint64
	Submitted core.Time
	Cost      int64
	// Length and Kind let a walk skip the item: see Walk.Keep.
	Length   int64
	Kind     int32
	Priority int32
	// Held puts the item before its owner's others of the same priority, so that
	// they all count its cost.
	Held  bool
	Owner *Node[T]
	Value T
}

// compareOwn orders one member's items.
func compareOwn[T any](a, b *Item[T]) int {
	switch {
	case a.Priority != b.Priority:
		return cmp.Compare(b.Priority, a.Priority)
	case a.Held && !b.Held:
		return -1
	case b.Held && !a.Held:
		return 1
	case a.Submitted != b.Submitted:
		return cmp.Compare(a.Submitted, b.Submitted)
	}
	return cmp.Compare(a.ID, b.ID)
}

// search returns where the item is, or belongs, in its owner's queue.
func (item *Item[T]) search() int {
	items := item.Owner.items
	return sort.Search(len(items), func(i int) bool { return compareOwn(&items[i], item) >= 0 })
}

// SetKind changes the kind of a queued item. It is safe during a walk.
func (item *Item[T]) SetKind(kind int32) {
	item.Kind, item.Owner.items[item.search()].Kind = kind, kind
}

// Enqueue adds the item to its owner's queue.
func (item *Item[T]) Enqueue() {
	member := item.Owner
	for n := member; n.parent != nil && n.idle(); n = n.parent {
		defer n.activate() // after the loop has read each ancestor's old state
	}
	member.items = slices.Insert(member.items, item.search(), *item)
	member.addQueued(item.Cost)
	member.priorities[item.Priority]++
}

// Dequeue removes a queued item.
func (item *Item[T]) Dequeue() {
	member := item.Owner
	switch at := item.search(); {
	case member.items[at].ID != item.ID:
		panic("fairshare: the item is not queued")
	case at == 0: // the usual case, which need not move the rest
		member.items[0] = Item[T]{}
		member.items = member.items[1:]
	default:
		member.items = slices.Delete(member.items, at, at+1)
	}
	for n := member; n.parent != nil && n.idle(); n = n.parent {
		n.deactivate()
	}
	member.addQueued(-item.Cost)
	if member.priorities[item.Priority]--; member.priorities[item.Priority] == 0 {
		delete(member.priorities, item.Priority)
	}
}

// TopPriority returns the highest priority of any item, or math.MinInt32.
func (t *Tree[T]) TopPriority() int32 {
	top := int32(math.MinInt32)
	for priority := range t.root.priorities {
		top = max(top, priority)
	}
	return top
}

func (n *Node[T]) idle() bool { return len(n.items) == 0 && len(n.active) == 0 }

func (n *Node[T]) activate() {
	n.slot = len(n.parent.active)
	n.parent.active = append(n.parent.active, n)
}

func (n *Node[T]) deactivate() {
	siblings := n.parent.active
	last := siblings[len(siblings)-1]
	siblings[n.slot], last.slot = last, n.slot
	n.parent.active = siblings[:len(siblings)-1]
}

func (n *Node[T]) addQueued(cost int64) {
	for ; n != nil; n = n.parent {
		n.queued += cost
	}
}

// WorkAhead estimates the node-seconds that rank before a queued item, without
// walking the queue. It treats other owners' work as divisible, and all
// priorities as equal.
func (item *Item[T]) WorkAhead() float64 {
	member := item.Owner
	own := member.queued
	for _, later := range slices.Backward(member.items) {
		own -= later.Cost
		if later.ID == item.ID {
			break
		}
	}
	ahead := float64(own)
	for n := member; n.parent != nil; n = n.parent {
		standing := (n.usage() + ahead) / n.shares
		for _, sibling := range n.parent.active {
			if lead := standing*sibling.shares - sibling.usage(); lead > 0 && sibling != n {
				ahead += min(lead, float64(sibling.queued))
			}
		}
	}
	return ahead
}

// Len returns the number of queued items.
func (t *Tree[T]) Len() (n int) {
	for _, count := range t.root.priorities {
		n += count
	}
	return n
}
