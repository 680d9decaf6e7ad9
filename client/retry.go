package client

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"
)

// An effect says whether a request can change anything.
type effect bool

const (
	reads  effect = false
	writes effect = true
)

// call repeats a request until it is answered or ctx ends.
func call[Request proto.Message, Response any](ctx context.Context, s *scheduler, e effect,
	method func(api, context.Context, Request) (Response, error), request Request,
) (response Response, err error) {
	err = s.repeat(ctx, e, func(ctx context.Context, replica api) (err error) {
		response, err = method(replica, ctx, request)
		return unlessMalformed(err, request)
	})
	return response, err
}

// unlessMalformed turns the failure of a request that cannot be encoded, which
// no retry would cure, into a refusal.
func unlessMalformed(err error, request proto.Message) error {
	if errors.Is(err, proto.Error) {
		if _, cause := proto.Marshal(request); cause != nil {
			return stated{connect.NewError(connect.CodeInvalidArgument, "the request holds text that is not UTF-8")}
		}
	}
	return err
}

func (s *scheduler) repeat(ctx context.Context, e effect, send func(context.Context, api) error) error {
	var telling verdict
	uncertain, distrusted, began := false, 0, time.Now()
	replica := int(s.leader.Load())
	for tries := 1; ctx.Err() == nil; tries++ {
		v := s.try(ctx, replica, send)
		if v.answered {
			s.leader.Store(int32(replica))
			return s.lastWord(v.err, uncertain)
		}
		uncertain = uncertain || e == writes && !v.harmless
		if v.weight() >= telling.weight() {
			telling = v
		}
		if v.distrust {
			distrusted |= 1 << replica
		}
		if distrusted == 1<<len(s.replicas)-1 && !uncertain {
			return s.lastWord(connect.NewError(connect.CodeUnauthenticated,
				"the credential is not valid for the site at "+s.addresses[replica]+": "+v.err.Message()), false)
		}
		if v.leader >= 1 && v.leader <= len(s.replicas) {
			replica = v.leader - 1
		} else if v.pause == 0 {
			replica = (replica + 1) % len(s.replicas)
		}
		// An election is over in about a second, so polling stays brisk at first.
		if v.pause == 0 && tries%len(s.replicas) == 0 {
			v.pause = min(probeGap+time.Since(began)/16, time.Second)
		}
		sleep(ctx, v.pause)
	}
	return s.gaveUp(ctx, telling, uncertain)
}

func (s *scheduler) lastWord(answer *connect.Error, uncertain bool) error {
	if answer == nil {
		return nil
	}
	err := &Error{Kind: ErrRefused, Code: answer.Code(), Message: answer.Message(), Scheduler: s.name}
	// Other refusals would have met every try. A lack of room, or of quota, may be new.
	if uncertain && (err.Code == connect.CodeResourceExhausted || err.Code == connect.CodeFailedPrecondition) {
		err.Kind = ErrUnknown
	}
	return err
}

func (s *scheduler) gaveUp(ctx context.Context, telling verdict, uncertain bool) error {
	err := &Error{Kind: ErrUnavailable, Code: connect.CodeUnavailable, Scheduler: s.name, cause: ctx.Err()}
	if uncertain {
		err.Kind = ErrUnknown
	}
	if telling.weight() > 0 {
		err.Code, err.Message = telling.err.Code(), telling.err.Message()
	}
	err.Message = cmp.Or(err.Message, context.Cause(ctx).Error())
	return err
}

// sleep waits for up to a quarter more than d, so that clients drift apart.
func sleep(ctx context.Context, d time.Duration) {
	if d > 0 {
		select {
		case <-ctx.Done():
		case <-time.After(d + rand.N(d/4+1)):
		}
	}
}
