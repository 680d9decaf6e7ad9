package gateway

import (
	"context"
	"crypto/rand"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scripts/jobenv"
)

// Route needs only the site file. It leaves it to the parent to say what is wrong with an unknown cluster.
func (s service) Route(ctx context.Context, r *tuttiv1.RouteRequest) (*tuttiv1.RouteResponse, error) {
	group := core.ParentGroup
	if !jobspec.ForParent(r.Spec) {
		if cluster := s.site.Cluster(r.Spec.Pieces[0].GetCluster()); cluster != nil {
			group = cluster.Group
		}
	}
	response := &tuttiv1.RouteResponse{Scheduler: int32(group), Key: jobspec.DrawnKey(rand.Text(), group)}
	for _, piece := range r.Spec.GetPieces() {
		response.Patterns = append(response.Patterns, jobenv.WantsPatterns(r.Spec, piece.GetScript()))
	}
	// An admin's environment, with its secrets, must not reach another user.
	if owner := r.Spec.GetUser(); owner == "" || owner == visitOf(ctx).caller.User {
		env := make([]string, len(r.Env))
		for i, entry := range r.Env {
			env[i] = string(entry)
		}
		response.Env, response.Warnings = jobenv.Inheritable(env), jobenv.Withheld(env)
	}
	return response, nil
}
