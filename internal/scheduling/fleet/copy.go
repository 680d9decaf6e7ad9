package fleet

import (
	"slices"

	"tutti/internal/contract/wire"
)

// copyStride is a prime, so that the moves of a transfer go through all the agents, and far apart.
const copyStride = 2654435761

// Copy gives an order to an agent that is in touch, and has a node that is up. It takes no node, and uses a drained one
// only if there is no other. The transfer's id picks the agent, so that each repeat finds the same one while that lasts.
func (f *Fleet) Copy(order *wire.CopyOrder) {
	count := uint64(len(f.agents))
	for _, evenDrained := range []bool{false, true} {
		fit := func(n int) bool { return !f.pool.nodes[n].down && (evenDrained || f.pool.nodes[n].drained == "") }
		for i := range count {
			p := &f.agents[(order.Id%count+uint64(order.Moves)*copyStride%count+i)%count]
			if p.state == present && slices.ContainsFunc(f.cluster.Agents[p.number-1].Nodes, fit) {
				f.send(p, &wire.ToAgent{Body: &wire.ToAgent_Copy{Copy: order}})
				return
			}
		}
	}
}
