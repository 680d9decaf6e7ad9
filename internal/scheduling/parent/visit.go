package parent

import (
	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// passVisit sends on one that the gateway has checked.
func (g *registry) passVisit(call *core.Call, visit *wire.Visit) error {
	l := g.link(g.clusterNamed(visit.Cluster).Group)
	if l.remote() {
		return connect.Errorf(connect.CodeFailedPrecondition, "%s is a partner's cluster, whose commands and output cannot be reached from here yet", visit.Cluster)
	} else if !l.open {
		return connect.NewError(connect.CodeUnavailable, l.outOfReach())
	}
	g.send(l, &wire.ToChild{Body: &wire.ToChild_Visit{Visit: visit}})
	g.env.Reply(call, &tuttiv1.VisitResponse{}, nil)
	return nil
}
