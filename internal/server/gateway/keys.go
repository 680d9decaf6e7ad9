package gateway

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/scheduling/jobspec"
)

const keysAtOnce = 64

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
	// A large batch may take longer than seekPatience in all, so that counts from the last answer.
	var answered atomic.Pointer[time.Time]
	answered.Store(new(time.Now()))
	var all errgroup.Group
	all.SetLimit(keysAtOnce)
	for i, r := range requests {
		if !unsought(r) {
			continue
		}
		all.Go(func() error {
			question := proto.CloneOf(r)
			question.Spec.User = cmp.Or(r.Spec.User, caller.User)
			ctx, cancel := context.WithDeadline(ctx, answered.Load().Add(seekPatience))
			defer cancel()
			job, err := g.seek.Seek(ctx, question)
			if ctx.Err() == nil {
				answered.Store(new(time.Now()))
			}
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
