package fairshare

import (
	"math/bits"
	"time"
)

// Ahead is the node-seconds that rank before an item. Own is its owner's part of that, and Alike
// the part of that in items whose length is in the same doubling as the item's, or a lower one.
type Ahead struct{ Work, Own, Alike float32 }

// byLength is the cost of items by the doubling of their length.
type byLength [24]int64

func doubling(length int64) int {
	return min(bits.Len64(uint64(length/int64(time.Second))), len(byLength{})-1)
}

func (b *byLength) upTo(length int64) (cost int64) {
	for _, c := range b[:doubling(length)+1] {
		cost += c
	}
	return cost
}

// count adds the cost of a queued item to the sums that Ahead uses, or takes it away.
func (item *Item[T]) count(cost int64) {
	item.Owner.byLength[doubling(item.Length)] += cost
	work := item.Owner.tree.work
	work[item.Priority] += cost
	if work[item.Priority] == 0 {
		delete(work, item.Priority)
	}
}

// Ahead estimates what a Tally would say of a queued item, without walking the queue. It takes
// the owner's later items to be alike, as they are when many arrive together.
func (item *Item[T]) Ahead() Ahead {
	member := item.Owner
	own := member.queue.before(item).cost
	work := min(item.WorkAhead(), float64(member.tree.work[item.Priority]-item.Cost))
	var higher int64
	for priority, cost := range member.tree.work { //nolint:gocritic // a sum
		if priority > item.Priority {
			higher += cost
		}
	}
	alike := max(0, member.byLength.upTo(item.Length)-(member.queued.cost-own))
	return Ahead{float32(work + float64(higher)), float32(own), float32(alike)}
}

// A Tally adds up the items of a walk. Its zero value is ready for use.
type Tally[T any] struct {
	work int64
	own  map[*Node[T]]*ownTally
}

type ownTally struct {
	work int64
	byLength
}

// Next returns what is ahead of the walk's next item, and counts it.
func (t *Tally[T]) Next(item *Item[T]) Ahead {
	own := t.own[item.Owner]
	if own == nil {
		own = (&ownTally{})
		if t.own == nil {
			t.own = map[*Node[T]]*ownTally{}
		}
		t.own[item.Owner] = own
	}
	ahead := Ahead{float32(t.work), float32(own.work), float32(own.upTo(item.Length))}
	t.work += item.Cost
	own.work += item.Cost
	own.byLength[doubling(item.Length)] += item.Cost
	return ahead
}
