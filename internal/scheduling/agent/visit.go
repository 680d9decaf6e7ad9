package agent

import "tutti/internal/contract/wire"

// visit finds the share that the job has on the node, if it still has one.
func (a *Agent) visit(order *wire.Visit) {
	var share uint64
	if n := a.named[order.Node]; n != nil && n.share != nil && n.share.job == order.Job && n.share.scripted {
		share = n.share.state.Share
	}
	if a.scripts != nil {
		a.scripts.Visit(order, share)
	}
}
