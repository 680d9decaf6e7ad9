package client

import (
	"context"
	"crypto/rand"
	"errors"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"tutti/api/tuttiv1"
	"tutti/internal/scheduling/jobspec"
)

// Submit saves a job, and returns once it is on a majority of disks. One user's
// submissions with one key make one job. If spec has no key, Submit sends a copy
// with a random one, which an [Error] reports.
func (c *Client) Submit(ctx context.Context, spec *tuttiv1.JobSpec) (*tuttiv1.Summary, error) {
	return c.submit(ctx, spec, 0, false)
}

// SubmitFrom is Submit for a spec that is worked out afresh for each try. Origin is a digest of what
// it is worked out from. Tries with one key and one origin are the same job, even if their specs differ.
// The caller must first have looked for the key, with [Client.Canvass].
func (c *Client) SubmitFrom(ctx context.Context, spec *tuttiv1.JobSpec, origin uint64) (*tuttiv1.Summary, error) {
	return c.submit(ctx, spec, origin, true)
}

func (c *Client) submit(ctx context.Context, spec *tuttiv1.JobSpec, origin uint64, sought bool) (*tuttiv1.Summary, error) {
	spec, err := c.completed(ctx, spec)
	if err != nil {
		return nil, err
	}
	bound := c.route(ctx)(spec)
	spec = keyedSpec(spec, bound)
	for began, turns := time.Now(), 0; ; turns++ {
		giveWay(ctx, began, turns)
		if turns > 0 || !sought {
			if job, err := c.seek(ctx, spec, origin, bound); job != nil || err != nil {
				return job, err
			}
		}
		request := &tuttiv1.SubmitRequest{Spec: spec, Origin: origin, Sought: true}
		response, err := callNoting(ctx, bound, writes, api.Submit, request, func() { request.Spec = asRepeat(request.Spec) })
		failure, failed := errors.AsType[*Error](err)
		if !failed || failure.stale == nil {
			return response.GetJob(), withKey(err, spec.Key)
		}
		spec = afterRefusals(spec, failure.stale)
	}
}

// asRepeat returns the spec that follows a try with no answer. That may have made a job which a restore has since lost.
func asRepeat(spec *tuttiv1.JobSpec) *tuttiv1.JobSpec {
	if spec.FreshKey {
		spec = proto.CloneOf(spec)
		spec.FreshKey = false
	}
	return spec
}

// afterRefusals returns the spec that proves a try newer than its key's refusals. No earlier try has made a job, or ever will.
func afterRefusals(spec *tuttiv1.JobSpec, stale *tuttiv1.StaleTry) *tuttiv1.JobSpec {
	later := proto.CloneOf(spec)
	later.Refusals = stale.Refusals
	return later
}

// Recall looks on the named schedulers for the job that a request's key has made, and submits nothing.
// Each keeps its own keys. The response lacks a job only if all have said that there is none.
// If some are silent, what the others said comes with the error.
func (c *Client) Recall(ctx context.Context, request *tuttiv1.SubmitRequest, schedulers []string) (*tuttiv1.SubmitResponse, error) {
	return c.recall(ctx, request, schedulers, (*scheduler).recall)
}

func (c *Client) recall(ctx context.Context, request *tuttiv1.SubmitRequest, schedulers []string,
	ask func(*scheduler, context.Context, *tuttiv1.SubmitRequest) (*tuttiv1.SubmitResponse, error),
) (*tuttiv1.SubmitResponse, error) {
	ctx, found := context.WithCancel(ctx)
	defer found()
	request = &tuttiv1.SubmitRequest{Spec: request.Spec, Origin: request.Origin, BoundFor: request.BoundFor, Recall: true, Sought: true}
	var different atomic.Pointer[error]
	responses, err := join(askAll(ctx, schedulers, func(ctx context.Context, name string) ([]*tuttiv1.SubmitResponse, error) {
		s, err := c.named(ctx, name)
		if err != nil {
			return nil, err
		}
		response, err := ask(s, ctx, request)
		switch {
		case response.GetJob() != nil:
			found()
		case refusedAs(err, connect.CodeAlreadyExists), refusedAs(err, connect.CodeOutOfRange):
			different.Store(&err)
		case refusedAs(err, connect.CodeNotFound), refusedAs(err, connect.CodeInvalidArgument):
			// A bridge takes no submissions at all.
			return nil, nil
		}
		return []*tuttiv1.SubmitResponse{response}, err
	}))
	none := &tuttiv1.SubmitResponse{}
	for _, response := range responses {
		if response.Job != nil {
			return response, nil
		}
		none.Elsewhere, none.Tried = append(none.Elsewhere, response.Elsewhere...), append(none.Tried, response.Tried...)
	}
	if different.Load() != nil {
		return nil, *different.Load()
	}
	return none, err
}

// keyed returns a spec or request, or a copy with a new key if it has none.
func keyed[M interface {
	proto.Message
	GetKey() string
}](m M) M {
	if m.GetKey() != "" {
		return m
	}
	copied := m.ProtoReflect().New()
	proto.Merge(copied.Interface(), m)
	copied.Set(copied.Descriptor().Fields().ByName("key"), protoreflect.ValueOfString(rand.Text()))
	return copied.Interface().(M)
}

func keyedSpec(spec *tuttiv1.JobSpec, bound *scheduler) *tuttiv1.JobSpec {
	sent := keyed(spec)
	if sent != spec {
		sent.Key, sent.FreshKey = jobspec.DrawnKey(sent.Key, bound.group), true
	}
	return sent
}

// Plan says when a job would start, and saves nothing.
func (c *Client) Plan(ctx context.Context, spec *tuttiv1.JobSpec) (*tuttiv1.PlanResponse, error) {
	spec, err := c.completed(ctx, spec)
	if err != nil {
		return nil, err
	}
	return call(ctx, c.route(ctx)(spec), reads, api.Plan, &tuttiv1.PlanRequest{Spec: spec})
}

// Get describes one job, finished or not.
func (c *Client) Get(ctx context.Context, id uint64) (*tuttiv1.Job, error) {
	return c.get(ctx, &tuttiv1.GetRequest{Id: id})
}

// Peek is Get without the estimate of a queued job's start, so it needs no planning. Why it waits is then as last saved.
func (c *Client) Peek(ctx context.Context, id uint64) (*tuttiv1.Job, error) {
	return c.get(ctx, &tuttiv1.GetRequest{Id: id, SkipEstimates: true})
}

func (c *Client) get(ctx context.Context, request *tuttiv1.GetRequest) (*tuttiv1.Job, error) {
	s, err := c.forJob(ctx, request.Id)
	if err != nil {
		return nil, err
	}
	response, err := call(ctx, s, reads, api.Get, request)
	return response.GetJob(), err
}

// Cancel ends a job. Cancelling a finished job changes nothing.
func (c *Client) Cancel(ctx context.Context, id uint64) (*tuttiv1.Summary, error) {
	return c.cancel(ctx, &tuttiv1.CancelRequest{Id: id})
}

// CancelQueued is Cancel, but is refused if the job's start is under way or past. It takes no array.
func (c *Client) CancelQueued(ctx context.Context, id uint64) (*tuttiv1.Summary, error) {
	return c.cancel(ctx, &tuttiv1.CancelRequest{Id: id, OnlyQueued: true})
}

func (c *Client) cancel(ctx context.Context, request *tuttiv1.CancelRequest) (*tuttiv1.Summary, error) {
	s, err := c.forJob(ctx, request.Id)
	if err != nil {
		return nil, err
	}
	response, err := call(ctx, s, writes, api.Cancel, request)
	return response.GetJob(), err
}

// Retry submits again a job that did not complete, or the tasks of a finished array that did not. It returns the
// new job, which is the same however often it is called. A limit that is not zero replaces every piece's.
func (c *Client) Retry(ctx context.Context, id uint64, limit time.Duration) (*tuttiv1.Summary, error) {
	s, err := c.forJob(ctx, id)
	if err != nil {
		return nil, err
	}
	response, err := call(ctx, s, writes, api.Retry, &tuttiv1.RetryRequest{Id: id, Limit: limit.Seconds()})
	return response.GetJob(), err
}
