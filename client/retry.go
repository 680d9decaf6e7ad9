package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/internal/scheduling/jobspec"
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
) (Response, error) {
	return callNoting(ctx, s, e, method, request, func() {})
}

// callNoting is call with the doubt of repeatNoting.
func callNoting[Request proto.Message, Response any](ctx context.Context, s *scheduler, e effect,
	method func(api, context.Context, Request) (Response, error), request Request, doubt func(),
) (response Response, err error) {
	pace, paced := ctx.Value(paceKey{}).(pacing)
	if paced {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, pace.each, fmt.Errorf("gave up after %v", pace.each))
		defer cancel()
	}
	err = s.repeatNoting(ctx, e, func(ctx context.Context, replica api) (err error) {
		response, err = method(replica, ctx, request)
		return unlessMalformed(err, request)
	}, doubt)
	if paced && err == nil {
		pace.heard()
	}
	if change, ok := any(request).(interface{ GetKey() string }); ok {
		err = withKey(err, change.GetKey())
	}
	return response, err
}

type paceKey struct{}

type pacing struct {
	each  time.Duration
	heard func()
}

// OnAnswer returns a context whose calls each give up after some time, or call heard when they succeed, on any goroutine.
// A long listing can then time out only on silence, and one scheduler's answers do not hide another's.
func OnAnswer(ctx context.Context, within time.Duration, heard func()) context.Context {
	return context.WithValue(ctx, paceKey{}, pacing{within, heard})
}

const notUTF8 = "the request holds text that is not UTF-8"

// unlessMalformed turns the failure of a request that cannot be encoded, which
// no retry would cure, into a refusal.
func unlessMalformed(err error, request proto.Message) error {
	if errors.Is(err, proto.Error) {
		if _, cause := proto.Marshal(request); cause != nil {
			return stated{connect.NewError(connect.CodeInvalidArgument, notUTF8)}
		}
	}
	return err
}

// repeatNoting calls doubt after each try that had no answer and may have taken effect.
func (s *scheduler) repeatNoting(ctx context.Context, e effect, send func(context.Context, api) error, doubt func()) error {
	var telling verdict
	uncertain, distrusted, began := false, 0, time.Now()
	replica := int(s.leader.Load())
	// known is the last replica that this call has known to lead.
	known := replica
	// named has a bit for each replica that it has tried as the leader. News of another is followed with no rest.
	named := 1 << replica
	defer s.suspect(ctx)()
	for tries := 1; ctx.Err() == nil; tries++ {
		v := s.try(ctx, replica, patienceLeft(time.Since(began)), false, send)
		if v.harmless && s.detour.needed(v.leader-1) {
			v = s.try(ctx, replica, patience, true, send)
		}
		if v = s.disown(v, e); v.answered {
			s.leader.Store(int32(replica))
			return s.lastWord(v.err, uncertain)
		}
		if e == writes && !v.harmless {
			uncertain = true
			doubt()
		}
		if s.dropped.Load() {
			return s.handOver(ctx, e, send, doubt, uncertain)
		}
		s.seekIfMoved(ctx, replica, time.Since(began))
		if v.weight() >= telling.weight() {
			telling = v
		}
		if v.distrust {
			distrusted |= 1 << replica
		}
		if distrusted == 1<<len(s.addresses())-1 && !uncertain {
			return s.lastWord(connect.NewError(connect.CodeUnauthenticated,
				"the credential is not valid for the site at "+s.addresses()[replica]+": "+v.err.Message()), false)
		}
		hint := v.leader >= 1 && v.leader <= len(s.addresses()) && named&(1<<(v.leader-1)) == 0
		if hint {
			named |= 1 << (v.leader - 1)
		}
		switch news := hint || v.proven && v.leader-1 != known; {
		case v.pause > 0:
			sleep(ctx, v.pause)
		case tries%len(s.addresses()) == 0 && !news:
			if n := s.rest(ctx, known, time.Since(began)); n > 0 {
				v.leader, v.proven = n, true
			}
		}
		if v.leader >= 1 && v.leader <= len(s.addresses()) {
			replica = v.leader - 1
		} else if v.pause == 0 {
			replica = (replica + 1) % len(s.addresses())
		}
		if v.proven {
			known = replica
		}
	}
	return s.gaveUp(ctx, telling, uncertain)
}

// patienceLeft returns how long a call of some age waits before it asks who leads. One that
// has outlasted any election is patient again, so that a long outage is not met with a flood.
func patienceLeft(age time.Duration) time.Duration {
	if age < deadAfter {
		return patience - age
	}
	return patience
}

// rest pauses a call of some age between rounds of the replicas. While an election is
// likely, it ends early for a successor to leader, which it returns, counting from 1.
func (s *scheduler) rest(ctx context.Context, leader int, age time.Duration) int {
	pause := min(probeGap+age/16, time.Second)
	if age >= deadAfter {
		sleep(ctx, pause)
		return 0
	}
	ctx, successor := s.untilSucceeded(ctx, leader, patienceLeft(age))
	sleep(ctx, pause)
	return successor()
}

func (s *scheduler) lastWord(answer *connect.Error, uncertain bool) error {
	if answer == nil {
		return nil
	}
	err := &Error{Kind: ErrRefused, Code: answer.Code(), Message: answer.Message(), Scheduler: s.name, Expired: jobspec.ExpiredIn(answer), stale: jobspec.StaleTryIn(answer)}
	// A refusal speaks only for its own try. An earlier one may have met another site file, another
	// list of revocations or more room, or may be still on its way. But no try finds a job that never was.
	if uncertain && err.Code != connect.CodeNotFound {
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
