package agent

import (
	"slices"

	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// shed takes a failed simulated node out of its share, and reports whether the rest runs on, as each
// node's own share would on real machines.
func (a *Agent) shed(n *node) bool {
	s, now := n.share, a.env.Now()
	if !s.state.Ran || s.order.Setting != nil || len(s.nodes) == 1 || !jobspec.Outlives(s.order.Task.GetOnNodeLoss()) {
		return false
	}
	if a.env.Witnessing() {
		a.env.Witness(&wire.Witness{
			Kind: wire.Witness_KIND_NODE_SHED, Job: s.job, Attempt: s.order.Attempt, Piece: s.order.Task.Piece, Nodes: s.hosts, Lost: n.name,
		})
	}
	n.share, s.nodes = nil, slices.DeleteFunc(slices.Clone(s.nodes), func(i int32) bool { return i == n.index })
	s.state.Shed = append(s.state.Shed, &wire.Shed{Node: n.index, Ended: int64(now), FrozenFor: int64(FrozenFor(s.state, now))})
	a.mention(s)
	return true
}
