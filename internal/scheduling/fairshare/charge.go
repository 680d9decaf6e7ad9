package fairshare

import "math"

// An item ranks by each node's usage as it will stand once the items before it have started. One that is deferred, or
// costs nothing, is spared: it will not have started by then, so no account counts it. Nor does its owner count the
// first that is deferred. The owner does count further ones, since each may reserve nodes, and a flood of them must take turns.

// A charge adds up items. spared is the part of their cost that accounts do not count, and sparedItems how many that is for.
type charge struct{ cost, spared, sparedItems int64 }

// Spared reports whether the item may count for nothing against those that rank after it.
func (item *Item[T]) Spared() bool { return item.Deferred || item.Cost == 0 }

func (item *Item[T]) charge() charge {
	if item.Spared() {
		return charge{item.Cost, item.Cost, 1}
	}
	return charge{cost: item.Cost}
}

func chargeOf[T any](items []Item[T]) (sum charge) {
	for i := range items {
		sum = sum.plus(items[i].charge())
	}
	return sum
}

func (a charge) plus(b charge) charge {
	return charge{a.cost + b.cost, a.spared + b.spared, a.sparedItems + b.sparedItems}
}

func (a charge) minus(b charge) charge {
	return charge{a.cost - b.cost, a.spared - b.spared, a.sparedItems - b.sparedItems}
}

// A meter has what a node's standings rest on.
type meter struct {
	usage, weight float64
	isAccount     bool
	// sparedItems counts all those below an account. waived is the cost of a member's first deferred item.
	sparedItems, waived int64
}

// meter is for a node that is not idle.
func (n *Node[T]) meter() meter {
	return meter{n.usage(), n.weight, len(n.active) > 0, n.queued.sparedItems, n.waived}
}

// Usage below noUsage has decayed to nothing. A standing that is scaled by faint is below that of any node-second.
const (
	noUsage = 0x1p-512
	faint   = 0x1p-64
)

// rank returns an item's rank at the node, given its rank further down and the items before it.
//
// The ranks of a node's items rise in the node's own order, which skipping and narrowing rely on. A member's do by
// submit time where its standing is level. An account's items are in no such order, and a spared one adds nothing to
// its standing. So each of those is put a hair before the next item, which leaves all that count where they would be without it.
func (m meter) rank(r rank, before charge) rank {
	used := m.usage + float64(before.cost-before.spared)
	switch {
	case !m.isAccount:
		r.standing = (m.usage + float64(before.cost-min(before.spared, m.waived))) / m.weight
	case used < noUsage:
		r.standing = max(0, r.standing) * faint
	case r.spared:
		r.standing = math.Float64frombits(math.Float64bits(used/m.weight) - uint64(m.sparedItems-before.sparedItems))
	default:
		r.standing = used / m.weight
	}
	return r
}

// firstSpared returns the cost of the first spared item that has any.
func (q *queue[T]) firstSpared() int64 {
	for _, k := range q.blocks {
		for i := 0; k.sum.spared > 0 && i < len(k.items); i++ {
			if cost := k.items[i].charge().spared; cost > 0 {
				return cost
			}
		}
	}
	return 0
}
