package fairshare

// An item ranks by each node's usage as it will stand once the items before it have started. A deferred item, or one that costs
// nothing, counts as one node-second against the accounts above its owner. So an account's standing rises with each item, which
// narrowing relies on. A member's items are in order of submit time where its standing does not.

// A charge adds up items. spared is the part of their cost that accounts do not count.
type charge struct{ cost, spared int64 }

func (item *Item[T]) charge() charge {
	if item.Deferred && !item.Held || item.Cost == 0 {
		return charge{item.Cost, item.Cost - 1}
	}
	return charge{cost: item.Cost}
}

func chargeOf[T any](items []Item[T]) (sum charge) {
	for i := range items {
		sum = sum.plus(items[i].charge())
	}
	return sum
}

func (a charge) plus(b charge) charge  { return charge{a.cost + b.cost, a.spared + b.spared} }
func (a charge) minus(b charge) charge { return charge{a.cost - b.cost, a.spared - b.spared} }

// A meter has what a node's standings rest on.
type meter struct {
	usage, weight float64
	isAccount     bool
}

// meter is for a node that is not idle.
func (n *Node[T]) meter() meter { return meter{n.usage(), n.weight, len(n.active) > 0} }

// rank returns an item's rank at the node, given its rank further down and the items before it.
func (m meter) rank(r rank, before charge) rank {
	counted := before.cost
	if m.isAccount {
		counted -= before.spared
	}
	r.standing = (m.usage + float64(counted)) / m.weight
	return r
}
