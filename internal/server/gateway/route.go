package gateway

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"path"
	"slices"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scripts/jobenv"
)

// Route needs only the site file. It leaves it to the parent to say what is wrong with an unknown cluster.
func (s service) Route(ctx context.Context, r *tuttiv1.RouteRequest) (*tuttiv1.RouteResponse, error) {
	spec, response := cmp.Or(r.Spec, &tuttiv1.JobSpec{}), &tuttiv1.RouteResponse{}
	var env []string
	// An admin's environment, with its secrets, must not reach another user.
	if spec.User == "" || spec.User == visitOf(ctx).caller.User {
		for _, entry := range r.Env {
			env = append(env, string(entry))
		}
	}
	switch {
	case r.Sender == nil && s.needsSender(spec, len(r.Env) > 0):
		return nil, connect.NewError(connect.CodeInvalidArgument, "only the site can say what this job's scripts take from your machine, "+
			"since one is for a partner's cluster or one behind ssh: upgrade the client, or give the request a sender")
	case r.Sender == nil:
		response.Env, response.Warnings = jobenv.Inheritable(env), jobenv.Withheld(env)
		for _, piece := range spec.Pieces {
			response.Patterns = append(response.Patterns, jobenv.WantsPatterns(spec, piece.GetScript()))
		}
	case !path.IsAbs(r.Sender.Dir):
		return nil, connect.Errorf(connect.CodeInvalidArgument, "the sender's folder %.80q is not an absolute path", r.Sender.Dir)
	default:
		if err := s.place(spec, r.Sender, jobenv.Inheritable(env)); err != nil {
			return nil, connect.NewError(connect.CodeInvalidArgument, err.Error())
		}
		response.Spec, response.Warnings = spec, jobenv.Withheld(env)
	}
	group := core.ParentGroup
	if !jobspec.ForParent(spec) {
		if cluster := s.site.Cluster(spec.Pieces[0].GetCluster()); cluster != nil {
			group = cluster.Group
		}
	}
	response.Scheduler, response.Key = int32(group), jobspec.DrawnKey(rand.Text(), group)
	return response, nil
}

func (s service) isFar(piece *tuttiv1.Piece) bool { return jobspec.Far(s.site, piece) }

// needsSender reports whether a client that places whole pieces by their clusters' names would get one wrong.
func (s service) needsSender(spec *tuttiv1.JobSpec, inherits bool) bool {
	return slices.ContainsFunc(spec.Pieces, func(piece *tuttiv1.Piece) bool {
		differs := func(option *tuttiv1.Piece) bool { return s.isFar(option) != s.isFar(piece) }
		return piece.Script != nil && (slices.ContainsFunc(piece.Or, differs) || inherits && s.site.Cluster(piece.Cluster).OverSSH())
	})
}

// place gives each near script what `tutti submit` would. It stops once the job is too large, since each copy multiplies the request.
func (s service) place(spec *tuttiv1.JobSpec, sender *tuttiv1.RouteRequest_Sender, env []string) error {
	if err := jobspec.CheckShape(spec); err != nil {
		return err
	}
	size := 0
	for i, piece := range spec.Pieces {
		jobspec.CopyScriptBetween(piece, s.isFar)
		for option := range jobspec.OwnScripts(piece) {
			script := option.Script
			if script.Patterns = jobenv.WantsPatterns(spec, script); !s.isFar(option) {
				script.Dir, script.Umask, script.Gid = jobenv.Within(sender.Dir, script.Dir), cmp.Or(script.Umask, sender.Umask), cmp.Or(script.Gid, sender.Gid)
				if !slices.Contains(sender.CleanEnv, int32(i)) {
					script.Env = slices.Concat(env, script.Env)
				}
			}
			if size += proto.Size(script); size > jobspec.MaxSize {
				return fmt.Errorf("with their variables, the job's scripts pass the limit of %d bytes", jobspec.MaxSize)
			}
		}
	}
	if jobspec.StagesAny(spec) {
		spec.StageDir = cmp.Or(spec.StageDir, sender.Dir)
		spec.StageHome = cmp.Or(spec.StageHome, &tuttiv1.StageHome{Umask: sender.Umask, Gid: sender.Gid})
	}
	return nil
}
