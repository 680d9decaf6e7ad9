package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
)

// Each scheduler keeps its own keys. A try states how often its scheduler has refused the key, and
// between learning that and submitting, it has every other scheduler count a refusal. So of two tries
// that are bound for different schedulers, one finds the other's job, or is turned back to look again.

const (
	// canvassPatience is the longest wait for a scheduler that is not thought to have the job.
	canvassPatience = 2 * time.Second
	// One that has let that pass gets one question at a time and only silentPatience, for up to silentMemory.
	// If it has not been seen to fail for silentGap it may be back, so every question gives it that long.
	silentPatience, silentGap, silentMemory = 200 * time.Millisecond, 500 * time.Millisecond, 30 * time.Second
)

// A silence is when a scheduler first and last let a question about a key go unanswered.
type silence struct{ first, last time.Time }

// Canvass is [Client.Recall] on every scheduler that answers soon, and leaves the caller most of its time.
// One that asks for a pause is not silent, so it is listed among the tried, which must answer.
// A simulated job does no work that could be done twice, so none is asked about it.
func (c *Client) Canvass(ctx context.Context, request *tuttiv1.SubmitRequest) (*tuttiv1.SubmitResponse, error) {
	if request.Spec.Runtime != nil {
		return &tuttiv1.SubmitResponse{}, nil
	}
	patience := canvassPatience
	if deadline, ok := ctx.Deadline(); ok {
		patience = min(patience, time.Until(deadline)/4)
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return c.recall(ctx, request, append(c.ClusterNames(), c.schedulers()[core.ParentGroup].name), (*scheduler).recallBriefly)
}

func (s *scheduler) recall(ctx context.Context, request *tuttiv1.SubmitRequest) (*tuttiv1.SubmitResponse, error) {
	return call(ctx, s, reads, api.Submit, request)
}

func (s *scheduler) recallBriefly(ctx context.Context, request *tuttiv1.SubmitRequest) (*tuttiv1.SubmitResponse, error) {
	patience, was := canvassPatience, s.silent.Load()
	known := was != nil && time.Since(was.first) < silentMemory
	if known && time.Since(was.last) >= silentGap {
		patience = silentGap
	} else if known {
		if !s.probed.CompareAndSwap(false, true) {
			return nil, &Error{Kind: ErrUnavailable, Code: connect.CodeUnavailable, Scheduler: s.name, Message: "it has just been silent"}
		}
		defer s.probed.Store(false)
		patience = silentPatience
	}
	brief, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	response, err := s.recall(brief, request)
	switch failure, _ := errors.AsType[*Error](err); {
	case !errors.Is(err, ErrUnavailable):
		s.silent.Store(nil)
	case failure.Code == connect.CodeResourceExhausted:
		s.silent.Store(nil)
		return &tuttiv1.SubmitResponse{Tried: []string{s.name}}, nil
	case known:
		s.silent.CompareAndSwap(was, &silence{was.first, time.Now()})
	case errors.Is(ctx.Err(), context.DeadlineExceeded):
		s.silent.Store(&silence{time.Now(), time.Now()})
	}
	return response, err
}

// seek returns the job that a caller's own key has made on any scheduler. One must answer if a try was bound for it.
func (c *Client) seek(ctx context.Context, spec *tuttiv1.JobSpec, origin uint64, bound *scheduler) (*tuttiv1.Summary, error) {
	if spec.FreshKey || encodable(spec) != nil {
		return nil, nil //nolint:nilerr // Submitting it says what is wrong.
	}
	question := &tuttiv1.SubmitRequest{Spec: spec, Origin: origin, BoundFor: bound.name}
	found, err := c.Canvass(ctx, question)
	if found != nil && found.Job == nil {
		found, err = c.Recall(ctx, question, slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(found.Tried))), func(name string) bool { return name == bound.name }))
	}
	if failure, ok := errors.AsType[*Error](err); ok && failure.Code == connect.CodeAlreadyExists {
		failure.Code = connect.CodeInvalidArgument // That is how a submission is refused for it.
	}
	return found.GetJob(), withKey(err, spec.Key)
}

// giveWay pauses a try that has been turned back more than once, for longer each time, so that its rival can finish.
func giveWay(ctx context.Context, began time.Time, turns int) {
	if turns > 1 {
		sleep(ctx, rand.N(1+time.Since(began)))
	}
}
