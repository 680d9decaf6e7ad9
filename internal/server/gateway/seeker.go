package gateway

import (
	"context"
	"net/http"
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
	"tutti/api/tuttiv1/tuttiv1connect"
	"tutti/internal/contract/core"
	"tutti/internal/contract/endpoint"
	"tutti/internal/contract/pki"
)

// seekPatience is how long a request may wait for the other schedulers.
const seekPatience = 20 * time.Second

// A Seeker asks the site's other schedulers what one cannot know by itself. Its errors are the API's.
type Seeker interface {
	// Seek returns the job that a request's key has made on any scheduler, or nil if it may make one here.
	Seek(context.Context, *tuttiv1.SubmitRequest) (*tuttiv1.Summary, error)
	// SetAfter gives a job new dependencies, by calls of update, unless they would have it wait for itself.
	SetAfter(ctx context.Context, request *tuttiv1.UpdateRequest, update func(context.Context, *tuttiv1.UpdateRequest) (*tuttiv1.UpdateResponse, error)) (*tuttiv1.Summary, error)
}

// SeekWith must be called before the gateway serves, if the site has other schedulers.
func (g *Gateway) SeekWith(seek Seeker) { g.seek = seek }

// update looks for a circle of dependencies first, unless the request's proposal shows that its sender has.
func (s service) update(ctx context.Context, r *tuttiv1.UpdateRequest) (*tuttiv1.UpdateResponse, error) {
	if s.seek == nil || r.Proposal != 0 || len(r.After.GetAfter()) == 0 {
		return one[*tuttiv1.UpdateResponse](ctx, s.Gateway, &s.lanes.changes, "", r)
	}
	ctx, cancel := context.WithTimeout(ctx, seekPatience)
	defer cancel()
	job, err := s.seek.SetAfter(ctx, r, s.update)
	return &tuttiv1.UpdateResponse{Job: job}, err
}

// seekersPaths are all that a replica may ask for in its own name.
var seekersPaths = []string{
	tuttiv1connect.SchedulerSubmitProcedure, tuttiv1connect.SchedulerGetProcedure, tuttiv1connect.SchedulerDetailsProcedure, tuttiv1connect.SchedulerListProcedure,
	endpoint.DirectoryPath, endpoint.RevokedReplicasPath,
}

// isSeeker reports whether a request comes from the Seeker of a replica of any of the site's schedulers.
func isSeeker(r *http.Request, caller pki.Identity) bool {
	return !caller.IsUser() && caller.Addr.Replica != 0 && r.Header.Get(userHeader) == "" && slices.Contains(seekersPaths, r.URL.Path)
}

const seekerName = "a scheduler"

// asSeeker returns the user that such a replica stands for. It may recall anyone's key, and otherwise sees only what every user does.
// It keeps its address, which no user has.
func asSeeker(r *http.Request, replica pki.Identity) pki.Identity {
	return pki.Identity{User: seekerName, Admin: r.URL.Path == tuttiv1connect.SchedulerSubmitProcedure, Addr: replica.Addr}
}

// mayList lets a replica list only the parent's jobs, among which it looks for a singleton's namesakes.
func (g *Gateway) mayList(ctx context.Context) bool {
	return visitOf(ctx).caller.Addr.Replica == 0 || g.credential.Addr.Group == core.ParentGroup
}

var errOnlyRecall = connect.NewError(connect.CodePermissionDenied, "the API takes only a user's credential, but for a scheduler's search for a key or a cycle")
