package fairshare

import (
	"container/heap"

	"tutti/internal/contract/core"
)

// A rank is the place of a node's next item among those of its siblings.
type rank struct {
	standing  float64
	submitted core.Time
	id        uint64
	priority  int64
	spared    bool
}

func (item *Item[T]) rankAt(standing float64) rank {
	return rank{standing, item.Submitted, item.ID, item.Priority, item.Spared()}
}

func (a *rank) before(b *rank) bool {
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

// contenders is a heap of the nodes below an account that have any items. The
// tree keeps it in order as jobs come and go, so that a walk need not look at
// every user before it yields its first item.
type contenders[T any] []contender[T]

type contender[T any] struct {
	rank
	node *Node[T]
	// These two are the node's. WorkAhead reads every contender's, and so follows no pointer.
	weight, queued float64
}

func (h contenders[T]) Len() int           { return len(h) }
func (h contenders[T]) Less(i, j int) bool { return h[i].before(&h[j].rank) }

func (h contenders[T]) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].node.slot, h[j].node.slot = i, j
}

func (h *contenders[T]) Push(node any) {
	n, _ := node.(*Node[T])
	n.slot = len(*h)
	*h = append(*h, contender[T]{n.rank(), n, n.weight, float64(n.queued.cost)})
}

func (h *contenders[T]) Pop() any {
	last := len(*h) - 1
	n := (*h)[last].node
	*h, n.slot = (*h)[:last], noSlot
	return n
}

func (n *Node[T]) idle() bool { return n.queue.empty() && len(n.active) == 0 }

// rank is for a node that is not idle.
func (n *Node[T]) rank() (r rank) {
	if len(n.active) == 0 {
		r = n.queue.blocks[0].items[0].rankAt(0)
	} else {
		r = n.active[0].rank
	}
	return n.meter().rank(r, charge{})
}

// rerank follows a change to a member's usage or first item.
func (n *Node[T]) rerank() {
	for ; n.parent != nil; n = n.parent {
		switch siblings, idle := &n.parent.active, n.idle(); {
		case idle && n.slot == noSlot:
		case idle:
			heap.Remove(siblings, n.slot)
		case n.slot == noSlot:
			heap.Push(siblings, n)
		default:
			(*siblings)[n.slot].rank = n.rank()
			heap.Fix(siblings, n.slot)
		}
	}
}

// rerankBelow follows a change to everyone's usage.
func (n *Node[T]) rerankBelow() {
	for i := range n.active {
		below := n.active[i].node
		below.rerankBelow()
		n.active[i].rank = below.rank()
	}
	heap.Init(&n.active)
}
