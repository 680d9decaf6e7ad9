package fairshare

import (
	"cmp"
	"slices"
)

// An item ranks by each node's usage as it will stand once the items before it have started. Two kinds count otherwise:
//  1. A held item counts against every waiting item of its priority, wherever that is in the order, and against all after that.
//     It never counts against a higher priority, which could then displace it, and so undo the reason for doing that.
//  2. A deferred item counts against its owner, but only a node-second against the accounts above. So does one that costs nothing.
//
// So an account's standing rises with each item, which narrowing relies on. A member's items are in order of submit time where it does not.

// A charge adds up items.
type charge struct {
	// held is the part of cost in held items, and spared the part that accounts do not count.
	cost, held, spared int64
	// holds counts the held items, and waiting the others that are not deferred.
	holds, waiting int32
}

func (item *Item[T]) charge() charge {
	switch {
	case item.Held:
		return charge{cost: item.Cost, held: item.Cost, holds: 1}
	case item.Deferred:
		return charge{cost: item.Cost, spared: item.Cost - 1}
	case item.Cost == 0:
		return charge{spared: -1, waiting: 1}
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

// A tier is a node's items of one priority.
type tier struct {
	priority int32
	items    int32
	charge
}

// addToTier keeps a node's tiers in order of priority, highest first.
func (n *Node[T]) addToTier(priority, items int32, more charge) {
	i, found := slices.BinarySearchFunc(n.tiers, priority, func(t tier, p int32) int { return cmp.Compare(p, t.priority) })
	if !found {
		n.tiers = slices.Insert(n.tiers, i, tier{priority: priority})
	}
	t := &n.tiers[i]
	t.items, t.charge = t.items+items, t.plus(more)
	if t.items == 0 {
		n.tiers = slices.Delete(n.tiers, i, i+1)
	}
}

// A meter has what a node's standings rest on.
type meter struct {
	usage, weight float64
	// tiers is the node's own, or nil if it has no held item.
	tiers     []tier
	isAccount bool
}

// meter is for a node that is not idle.
func (n *Node[T]) meter() meter {
	m := meter{usage: n.usage(), weight: n.weight, isAccount: len(n.active) > 0}
	if n.queued.holds > 0 {
		m.tiers = n.tiers
	}
	return m
}

// rank returns an item's rank at the node, given its rank further down and the items before it.
func (m meter) rank(r rank, before charge) rank {
	counted := before.cost
	if m.isAccount {
		counted -= before.spared
	}
	var above, level charge
	for _, t := range m.tiers {
		if t.priority <= r.priority {
			if t.priority == r.priority {
				level = t.charge
			}
			break
		}
		above = above.plus(t.charge)
	}
	used := m.usage + float64(counted)
	if level.holds > 0 && (r.waits || before.waiting > above.waiting) {
		used = m.usage + float64(counted+above.held+level.held-before.held)
		if r.held {
			used -= 1 / float64(2+before.holds) // It is counted already, and must not tie with the next.
		}
	}
	r.standing = used / m.weight
	return r
}
