package client

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
	"tutti/internal/scheduling/jobspec"
)

// Each scheduler keeps its own keys. A try states how often its scheduler has refused the key, and
// between learning that and submitting, it has the others note where it is bound, and count a refusal. It needs
// a quorum of them, and any that an earlier try was bound for. So of two tries for different schedulers,
// one finds the other's job, or is turned back to look again.

const (
	// canvassPatience is the longest wait for a scheduler that is not thought to have the job.
	canvassPatience = 2 * time.Second
	// One that has let that pass gets one question at a time and only silentPatience, for up to silentMemory.
	// If it has not been seen to fail for silentGap it may be back, so every question gives it that long.
	silentPatience, silentGap, silentMemory = 200 * time.Millisecond, 500 * time.Millisecond, 30 * time.Second
)

// A silence is when a scheduler first and last let a question about a key go unanswered.
type silence struct{ first, last time.Time }

// Canvass is [Client.Recall] on every scheduler that answers soon, which leaves the caller most of its time. If those
// are no quorum, it waits for more until ctx ends. One that asks for a pause is not silent, so it is listed among the
// tried, which must answer. A simulated job does no work that could be done twice, so none is asked about it.
func (c *Client) Canvass(ctx context.Context, request *tuttiv1.SubmitRequest) (*tuttiv1.SubmitResponse, error) {
	if request.Spec.Runtime != nil {
		return &tuttiv1.SubmitResponse{}, nil
	}
	patience := canvassPatience
	if deadline, ok := ctx.Deadline(); ok {
		patience = min(patience, time.Until(deadline)/4)
	}
	q := &quorum{known: c.schedulers(), key: request.Spec.Key, heard: map[string]bool{}, keepers: map[string]bool{}}
	soon, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	found, err := c.recall(soon, request, q.unheard(), func(s *scheduler, ctx context.Context, request *tuttiv1.SubmitRequest) (*tuttiv1.SubmitResponse, error) {
		response, err := s.recallBriefly(ctx, request)
		if failure, ok := errors.AsType[*Error](err); ok && failure.Is(ErrUnavailable) && failure.Code == connect.CodeResourceExhausted {
			return &tuttiv1.SubmitResponse{Tried: []string{s.name}}, nil
		}
		q.hear(s.name, response, err)
		return response, err
	})
	if found == nil || found.Job != nil || q.lacking() == "" {
		return found, err
	}
	more, err := c.awaitQuorum(ctx, request, q)
	if more != nil {
		more.Tried = append(more.Tried, found.Tried...)
	}
	return more, err
}

// awaitQuorum asks the schedulers that have not been heard, until enough have.
func (c *Client) awaitQuorum(ctx context.Context, request *tuttiv1.SubmitRequest, q *quorum) (*tuttiv1.SubmitResponse, error) {
	ctx, enough := context.WithCancel(ctx)
	defer enough()
	found, err := c.recall(ctx, request, q.unheard(), func(s *scheduler, ctx context.Context, request *tuttiv1.SubmitRequest) (*tuttiv1.SubmitResponse, error) {
		response, err := s.recall(ctx, request)
		if q.hear(s.name, response, err); q.lacking() == "" {
			enough()
		}
		return response, err
	})
	// With no error, any that are still lacking have found the request invalid, and submitting it says why.
	switch failure, ok := errors.AsType[*Error](err); {
	case found == nil, err == nil:
		return found, err
	case q.lacking() == "":
		return found, nil
	case ok && failure.Is(ErrUnavailable):
		return nil, &Error{
			Kind: ErrUnavailable, Code: connect.CodeUnavailable, Scheduler: q.lacking(), cause: failure.cause,
			Message: "too few schedulers have answered to tell whether this key has made a job, so nothing was submitted",
		}
	}
	return nil, err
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
	case !errors.Is(err, ErrUnavailable), failure.Code == connect.CodeResourceExhausted:
		s.silent.Store(nil)
	case known:
		s.silent.CompareAndSwap(was, &silence{was.first, time.Now()})
	case errors.Is(ctx.Err(), context.DeadlineExceeded):
		s.silent.Store(&silence{time.Now(), time.Now()})
	}
	return response, err
}

// Seek returns the job that a spec's key has made on any scheduler, or nil if it may be submitted. Submit does
// that by itself, and a scheduler does it for a caller who has not.
func (c *Client) Seek(ctx context.Context, spec *tuttiv1.JobSpec, origin uint64) (*tuttiv1.Summary, error) {
	return c.seek(ctx, spec, origin, c.route(ctx)(spec))
}

// DrawKey returns a new key for a spec.
func (c *Client) DrawKey(ctx context.Context, spec *tuttiv1.JobSpec) string {
	return jobspec.DrawnKey(cryptorand.Text(), c.route(ctx)(spec).group)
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
