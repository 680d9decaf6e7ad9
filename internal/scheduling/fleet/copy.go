package fleet

import (
	"cmp"
	"slices"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// copyStride is a prime, so that the moves of a transfer go through all the agents, and far apart.
const copyStride = 2654435761

// A copyEnd is one end of a transfer, under one token.
type copyEnd struct {
	token string
	home  bool
}

// copiers has the agent of each end that was ordered in this lease, or else in the last. The second is dropped at turn.
type copiers struct {
	latest, earlier map[copyEnd]*peer
	turn            core.Time
}

// Copy gives an order to the agent that had its last repeat, for as long as that is in touch.
func (f *Fleet) Copy(order *wire.CopyOrder) {
	c, end := &f.copiers, copyEnd{order.Token, order.Home}
	if now := f.env.Now(); now >= c.turn || c.latest == nil {
		c.latest, c.earlier, c.turn = map[copyEnd]*peer{}, c.latest, now.Add(core.CopyLease)
	}
	p := cmp.Or(c.latest[end], c.earlier[end])
	if p == nil || p.state != present {
		p = f.pickCopier(order)
	}
	if p != nil {
		c.latest[end] = p
		f.send(p, &wire.ToAgent{Body: &wire.ToAgent_Copy{Copy: order}})
	}
}

// pickCopier returns an agent that is in touch and has a node that is up, or nil. It uses a drained one only if there is no other.
// The transfer's id decides, so that a new leader most often finds the same.
func (f *Fleet) pickCopier(order *wire.CopyOrder) *peer {
	count := uint64(len(f.agents))
	for _, evenDrained := range []bool{false, true} {
		fit := func(n int) bool { return !f.pool.nodes[n].down && (evenDrained || f.pool.nodes[n].drained == "") }
		for i := range count {
			p := &f.agents[(order.Id%count+uint64(order.Moves)*copyStride%count+i)%count]
			if p.state == present && slices.ContainsFunc(f.cluster.Agents[p.number-1].Nodes, fit) {
				return p
			}
		}
	}
	return nil
}
