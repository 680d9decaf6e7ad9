package fleet

import (
	"math/bits"

	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
)

// A pool knows which nodes are free, and picks ones that lie together in the site
// file's order. An operation's cost grows only with the logarithm of the cluster's size.
type pool struct {
	nodes []node
	bins  [][]*bin // by agent number, less one
	// shelves[lot][k] lists the open bins whose free count has k bits.
	shelves [][32][]*bin
	free    []int32 // by lot, in open bins
	// order[lot] lists a lot's nodes as the site file does, and stretches[lot] has those that are free.
	order     [][]int32
	stretches []stretches
	// closed keeps every node from being free.
	closed bool
}

type node struct {
	bin   *bin
	slot  int // its index in bin.nodes
	place int // its index in its lot's order
	use
}

// use is what keeps a node from being free.
type use struct {
	// share is the share that the ledger gives it to.
	share *share
	down  bool
	// stray is set while its agent has it in a share that the ledger lacks.
	stray bool
	// drained is why an admin has taken it out of service, or empty.
	drained string
	// drainedAt is since when, or zero if that was before this leader.
	drainedAt core.Time
	readiness
}

// A bin is one agent's nodes of one lot.
type bin struct {
	lot   int
	nodes []int32
	empty []uint64 // a bit for each of nodes
	count int32    // of set bits
	open  bool     // whether its nodes may be picked
	place int      // its index on its shelf
}

func newPool(cluster *site.Cluster, lotOf []int32, lots int) *pool {
	p := &pool{
		nodes:   make([]node, len(cluster.Nodes)),
		bins:    make([][]*bin, len(cluster.Agents)),
		shelves: make([][32][]*bin, lots),
		free:    make([]int32, lots),
		order:   make([][]int32, lots),
	}
	for i, n := range cluster.Nodes {
		b := p.binOf(n.Agent, int(lotOf[i]))
		if b == nil {
			b = &bin{lot: int(lotOf[i])}
			p.bins[n.Agent-1] = append(p.bins[n.Agent-1], b)
		}
		if len(b.nodes)%64 == 0 {
			b.empty = append(b.empty, 0)
		}
		p.nodes[i] = node{bin: b, slot: len(b.nodes), place: len(p.order[b.lot])}
		b.nodes, p.order[b.lot] = append(b.nodes, int32(i)), append(p.order[b.lot], int32(i))
	}
	for _, nodes := range p.order {
		p.stretches = append(p.stretches, newStretches(len(nodes)))
	}
	return p
}

func (p *pool) binOf(agent, lot int) *bin {
	for _, b := range p.bins[agent-1] {
		if b.lot == lot {
			return b
		}
	}
	return nil
}

// setOpen says whether an agent's empty nodes are free.
func (p *pool) setOpen(agent int, open bool) {
	for _, b := range p.bins[agent-1] {
		p.unshelve(b)
		b.open = open
		p.shelve(b)
		for _, i := range b.nodes {
			p.mark(&p.nodes[i])
		}
	}
}

func (n *node) isEmpty() bool { return n.bin.empty[n.slot/64]&(1<<(n.slot%64)) != 0 }

// mark tells its lot's stretches whether a node is free.
func (p *pool) mark(n *node) { p.stretches[n.bin.lot].mark(n.place, n.bin.open && n.isEmpty()) }

// update must follow each change to a node.
func (p *pool) update(i int32) {
	n := &p.nodes[i]
	p.setEmpty(n, n.share == nil && n.step == idle && !n.down && !n.stray && n.drained == "" && !p.closed)
}

func (p *pool) setEmpty(n *node, empty bool) {
	if empty == n.isEmpty() {
		return
	}
	b := n.bin
	p.unshelve(b)
	b.empty[n.slot/64] ^= 1 << (n.slot % 64)
	p.mark(n)
	if empty {
		b.count++
	} else {
		b.count--
	}
	p.shelve(b)
}

func (p *pool) shelf(b *bin) *[]*bin { return &p.shelves[b.lot][bits.Len32(uint32(b.count))] }

func (p *pool) shelve(b *bin) {
	if b.open {
		shelf := p.shelf(b)
		b.place, *shelf = len(*shelf), append(*shelf, b)
		p.free[b.lot] += b.count
	}
}

func (p *pool) unshelve(b *bin) {
	if b.open {
		shelf := p.shelf(b)
		last := (*shelf)[len(*shelf)-1]
		(*shelf)[b.place], last.place = last, b.place
		*shelf = (*shelf)[:len(*shelf)-1]
		p.free[b.lot] -= b.count
	}
}

// covers reports whether enough nodes of each lot are free.
func (p *pool) covers(take []int32) bool {
	for lot, n := range take {
		if n > p.free[lot] {
			return false
		}
	}
	return true
}

// pick removes free nodes, which must be there, and returns them. The caller
// gives each to a share. It turns first to the preferred agent, unless that is 0.
func (p *pool) pick(take []int32, preferred int) []int32 {
	var picked []int32
	for lot, n := range take {
		goal := len(picked) + int(n)
		if preferred != 0 {
			if b := p.binOf(preferred, lot); b != nil && b.open {
				picked = p.drain(b, picked, goal)
			}
		}
		for len(picked) < goal {
			picked = p.pickTogether(lot, picked, goal)
		}
	}
	return picked
}

// pickTogether moves to picked the first stretch that brings it to goal nodes, or else the
// longest. An agent of many nodes goes first if it has as many to give, because each agent
// costs a run its own orders.
func (p *pool) pickTogether(lot int, picked []int32, goal int) []int32 {
	n := min(goal-len(picked), p.stretches[lot].longest())
	if b := p.bestBin(lot, goal-len(picked)); len(b.nodes) > 1 && int(b.count) >= n {
		return p.drain(b, picked, goal)
	}
	together := p.order[lot][p.stretches[lot].first(n):][:n]
	for _, i := range together {
		p.setEmpty(&p.nodes[i], false)
	}
	return append(picked, together...)
}

// bestBin returns about the smallest bin that holds n nodes, which leaves whole
// agents for wide runs, or else about the largest.
func (p *pool) bestBin(lot, n int) *bin {
	var largest *bin
	for _, shelf := range p.shelves[lot][1:] {
		if len(shelf) > 0 {
			largest = shelf[len(shelf)-1]
			if int(largest.count) >= n {
				break
			}
		}
	}
	return largest
}

// drain moves a bin's first empty nodes to picked, until that has goal nodes.
func (p *pool) drain(b *bin, picked []int32, goal int) []int32 {
	p.unshelve(b)
	for w := 0; b.count > 0 && len(picked) < goal; {
		if b.empty[w] == 0 {
			w++
			continue
		}
		i := b.nodes[w*64+bits.TrailingZeros64(b.empty[w])]
		picked = append(picked, i)
		b.empty[w] &= b.empty[w] - 1
		b.count--
		p.mark(&p.nodes[i])
	}
	p.shelve(b)
	return picked
}
