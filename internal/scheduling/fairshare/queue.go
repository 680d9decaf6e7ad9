package fairshare

import (
	"cmp"
	"math"

	"tutti/internal/contract/core"
)

// An Item is something that waits for nodes. A queue keeps copies side by side,
// so that a walk follows no pointers. The fields must not change while the item
// is queued, except through their setters.
type Item[T any] struct {
	ID        uint64
	Submitted core.Time
	Cost      int64
	// From belongs to the caller. A detached walk has it as it was.
	From int64
	// Length and Kind let a walk skip the item: see Walk.Keep.
	Length int64
	Kind   int32
	// Tier and Quiet belong to the caller, like From.
	Tier     int16
	Quiet    bool
	Priority int64
	// Held says that it has its nodes, which does not change its rank. Deferred says that it will not start for a long time.
	Held, Deferred bool
	Owner          *Node[T]
	Value          T
}

// compareOwn orders one member's items.
func compareOwn[T any](a, b *Item[T]) int {
	switch {
	case a.Priority != b.Priority:
		return cmp.Compare(b.Priority, a.Priority)
	case a.Submitted != b.Submitted:
		return cmp.Compare(a.Submitted, b.Submitted)
	}
	return cmp.Compare(a.ID, b.ID)
}

// SetKind changes the kind of a queued item. It is safe during a walk.
func (item *Item[T]) SetKind(kind int32) {
	if item.Kind != kind {
		item.Kind, item.queuedCopy().Kind = kind, kind
	}
}

// SetFrom changes the From of a queued item.
func (item *Item[T]) SetFrom(from int64) {
	item.From, item.queuedCopy().From = from, from
}

// SetPlace changes the Tier and Quiet of a queued item. It is safe during a walk.
func (item *Item[T]) SetPlace(tier int16, quiet bool) {
	if item.Tier != tier || item.Quiet != quiet {
		queued := item.queuedCopy()
		item.Tier, item.Quiet, queued.Tier, queued.Quiet = tier, quiet, tier, quiet
	}
}

// SetDeferred changes whether a queued item is deferred. It is not safe during a walk that is not detached.
func (item *Item[T]) SetDeferred(deferred bool) {
	if item.Deferred != deferred {
		item.Dequeue()
		item.Deferred = deferred
		item.Enqueue()
	}
}

func (item *Item[T]) queuedCopy() *Item[T] {
	q := &item.Owner.queue
	b, i := q.find(item)
	return &q.own(b, item.Owner.tree.era).items[i]
}

// Enqueue adds the item to its owner's queue.
func (item *Item[T]) Enqueue() {
	member := item.Owner
	member.addQueued(item.charge())
	member.follow(item, 1, member.queue.insert(item, member.tree.era))
	item.count(item.Cost)
	member.tree.priorities[item.Priority]++
}

// Dequeue removes a queued item.
func (item *Item[T]) Dequeue() {
	member, priorities := item.Owner, item.Owner.tree.priorities
	member.addQueued(charge{}.minus(item.charge()))
	member.follow(item, -1, member.queue.remove(item, member.tree.era))
	item.count(-item.Cost)
	priorities[item.Priority]--
	if priorities[item.Priority] == 0 {
		delete(priorities, item.Priority)
	}
}

// follow brings a member up to date with an item that has come, if more is 1, or gone, if it is -1.
func (n *Node[T]) follow(item *Item[T], more int32, first bool) {
	if !item.Held {
		n.waiting += more
	}
	if item.Deferred {
		n.waived = n.queue.firstSpared()
	}
	if first || item.Spared() {
		n.rerank()
	}
}

// Queued reports whether the item is in its owner's queue.
func (item *Item[T]) Queued() bool {
	q := &item.Owner.queue
	if q.empty() {
		return false
	}
	b, i := q.search(item)
	return q.holds(item, b, i)
}

// TopPriority returns the highest priority of any item, or math.MinInt32.
func (t *Tree[T]) TopPriority() int64 {
	top := int64(math.MinInt32)
	for priority := range t.priorities { //nolint:gocritic // a maximum
		top = max(top, priority)
	}
	return top
}

func (n *Node[T]) addQueued(more charge) {
	for ; n != nil; n = n.parent {
		n.queued = n.queued.plus(more)
		if n.parent != nil && n.slot != noSlot {
			n.parent.active[n.slot].queued = float64(n.queued.cost)
		}
	}
}

// WorkAhead estimates the node-seconds that rank before a queued item, without
// walking the queue. It treats other owners' work as divisible, and all
// priorities as equal.
func (item *Item[T]) WorkAhead() float64 {
	member := item.Owner
	ahead := float64(member.queue.before(item).cost)
	for n := member; n.parent != nil; n = n.parent {
		standing := (n.usage() + ahead) / n.weight
		for i := range n.parent.active {
			sibling := &n.parent.active[i]
			if work := (standing - sibling.standing) * sibling.weight; work > 0 && i != n.slot {
				ahead += min(work, sibling.queued)
			}
		}
	}
	return ahead
}

// Len returns the number of queued items.
func (t *Tree[T]) Len() (n int) {
	for _, count := range t.priorities { //nolint:gocritic // a sum
		n += count
	}
	return n
}
