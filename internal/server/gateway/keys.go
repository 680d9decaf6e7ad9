package gateway

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"

	"connectrpc.com/connect/v2"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/api/tuttiv1/tuttiv1connect"
	"tutti/internal/contract/endpoint"
	"tutti/internal/contract/pki"
	"tutti/internal/scheduling/jobspec"
)

const (
	// seekPatience is how long a request may wait for the other schedulers.
	seekPatience = 20 * time.Second
	keysAtOnce   = 64
)

// A Seeker returns the job that a request's key has made on any scheduler, or nil if it may make one here.
type Seeker = func(context.Context, *tuttiv1.SubmitRequest) (*tuttiv1.Summary, error)

// SeekWith must be called before the gateway serves, if the site has other schedulers.
func (g *Gateway) SeekWith(seek Seeker) { g.seek = seek }

// seekKeys looks for the keys that their sender has not. Each answer is empty if its request is to be served here.
func (g *Gateway) seekKeys(ctx context.Context, requests ...*tuttiv1.SubmitRequest) []answer {
	answers, caller := make([]answer, len(requests)), visitOf(ctx).caller
	unsought := func(r *tuttiv1.SubmitRequest) bool {
		return g.seek != nil && !r.Sought && !r.Recall && r.Spec.GetKey() != "" && !r.Spec.FreshKey &&
			jobspec.MaySee(&tuttiv1.JobSpec{User: cmp.Or(r.Spec.User, caller.User)}, caller.User, caller.Admin)
	}
	if !slices.ContainsFunc(requests, unsought) {
		return answers
	}
	ctx, cancel := context.WithTimeout(ctx, seekPatience)
	defer cancel()
	var all errgroup.Group
	all.SetLimit(keysAtOnce)
	for i, r := range requests {
		if !unsought(r) {
			continue
		}
		all.Go(func() error {
			question := proto.CloneOf(r)
			question.Spec.User = cmp.Or(r.Spec.User, caller.User)
			job, err := g.seek(ctx, question)
			if answers[i].err = err; job != nil {
				answers[i].build = func() proto.Message { return &tuttiv1.SubmitResponse{Job: job} }
			}
			return nil
		})
	}
	_ = all.Wait() // Each answer has its own error.
	return answers
}

func (a answer) given() bool { return a.build != nil || a.err != nil }

// seekersPaths are all that a replica may ask for in its own name.
var seekersPaths = []string{tuttiv1connect.SchedulerSubmitProcedure, endpoint.DirectoryPath, endpoint.RevokedReplicasPath}

// isSeeker reports whether a request comes from a replica of any of the site's schedulers that is looking for a key.
func isSeeker(r *http.Request, caller pki.Identity) bool {
	return !caller.IsUser() && caller.Addr.Replica != 0 && r.Header.Get(userHeader) == "" && slices.Contains(seekersPaths, r.URL.Path)
}

// seekerName is the user that such a replica stands for. It keeps its address, which no user has.
const seekerName = "a scheduler"

var errOnlyRecall = connect.NewError(connect.CodePermissionDenied, "the API takes only a user's credential, but for a scheduler's recall of a key")
