package gateway

import (
	"context"
	"crypto/rand"

	"tutti/api/tuttiv1"
	"tutti/internal/scheduling/jobspec"
)

// Visit does all but the look-up and the one message off the replica's loop.
func (s service) Visit(ctx context.Context, r *tuttiv1.VisitRequest) (*tuttiv1.VisitResponse, error) {
	got, err := s.Get(ctx, &tuttiv1.GetRequest{Id: r.Id, SkipEstimates: true})
	if err != nil {
		return nil, err
	}
	caller := visitOf(ctx).caller
	order, err := jobspec.VisitOf(s.site, got.Job, r, caller.User, caller.Admin)
	if err != nil {
		return nil, err
	}
	order.Token = rand.Text()
	response, err := one[*tuttiv1.VisitResponse](ctx, s.Gateway, &s.lanes.lookups, "", order)
	if err != nil {
		return nil, err
	}
	if caller.User != order.Owner {
		s.log.Info("visit", "by", caller.User, "job", order.Job, "owner", order.Owner, "node", order.Node, "files", r.Files)
	}
	response.Cluster, response.Node, response.Token, response.Owner = order.Cluster, order.Node, order.Token, order.Owner
	return response, nil
}
