package gateway

import (
	"context"
	"crypto/rand"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/scheduling/jobspec"
)

// Route needs only the site file. It leaves it to the parent to say what is wrong with an unknown cluster.
func (s service) Route(_ context.Context, r *tuttiv1.RouteRequest) (*tuttiv1.RouteResponse, error) {
	group := core.ParentGroup
	if !jobspec.ForParent(r.Spec) {
		if cluster := s.site.Cluster(r.Spec.Pieces[0].GetCluster()); cluster != nil {
			group = cluster.Group
		}
	}
	return &tuttiv1.RouteResponse{Scheduler: int32(group), Key: jobspec.DrawnKey(rand.Text(), group)}, nil
}
