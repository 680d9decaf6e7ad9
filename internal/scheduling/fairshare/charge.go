package fairshare

// An item ranks by each node's usage as it will stand once the items before it have started. Two kinds count otherwise:
//  1. A held item counts against every item that is not held, wherever that is in the order, and against all after that.
//  2. A deferred item counts against its owner, but only a node-second against the accounts above. So does one that costs nothing.
//
// So an account's standing rises with each item, which narrowing relies on. A member's items are in order of submit time where it does not.

// A charge adds up items.
type charge struct {
	// held is the part of cost in held items, and spared the part that accounts do not count.
	cost, held, spared int64
	// holds counts the held items, and waiting the others.
	holds, waiting int32
}

func (item *Item[T]) charge() charge {
	switch {
	case item.Held:
		return charge{cost: item.Cost, held: item.Cost, holds: 1}
	case item.Deferred || item.Cost == 0:
		return charge{cost: item.Cost, spared: item.Cost - 1, waiting: 1}
	}
	return charge{cost: item.Cost, waiting: 1}
}

func chargeOf[T any](items []Item[T]) (sum charge) {
	for i := range items {
		sum = sum.plus(items[i].charge())
	}
	return sum
}

func (a charge) plus(b charge) charge {
	return charge{a.cost + b.cost, a.held + b.held, a.spared + b.spared, a.holds + b.holds, a.waiting + b.waiting}
}

func (a charge) minus(b charge) charge {
	return charge{a.cost - b.cost, a.held - b.held, a.spared - b.spared, a.holds - b.holds, a.waiting - b.waiting}
}

// A meter has what a node's standings rest on.
type meter struct {
	usage, weight float64
	held          int64
	isAccount     bool
}

// meter is for a node that is not idle.
func (n *Node[T]) meter() meter { return meter{n.usage(), n.weight, n.queued.held, len(n.active) > 0} }

// standing returns the node's usage for each unit of weight, for an item that comes after some others below it.
func (m meter) standing(before charge, itemIsHeld bool) float64 {
	counted := before.cost
	if m.isAccount {
		counted -= before.spared
	}
	if itemIsHeld && before.waiting == 0 {
		return (m.usage + float64(counted)) / m.weight
	}
	used := m.usage + float64(counted+m.held-before.held)
	if itemIsHeld {
		used -= 1 / float64(2+before.holds) // It is counted already, and must not tie with the next.
	}
	return used / m.weight
}
