package fleet

import (
	"slices"

	"tutti/internal/contract/wire"
)

// Copy gives an order to an agent that is in touch, and has a node in service. It takes no node. The transfer's id picks the
// agent, so that each repeat and each leader finds the same one while that lasts.
func (f *Fleet) Copy(order *wire.CopyOrder) {
	inService := func(n int) bool { return !f.pool.nodes[n].down && f.pool.nodes[n].drained == "" }
	count := uint64(len(f.agents))
	for i := range count {
		if p := &f.agents[(order.Id%count+i)%count]; p.state == present && slices.ContainsFunc(f.cluster.Agents[p.number-1].Nodes, inService) {
			f.send(p, &wire.ToAgent{Body: &wire.ToAgent_Copy{Copy: order}})
			return
		}
	}
}
