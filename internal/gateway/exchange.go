package gateway

import (
	"context"
	"errors"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/internal/admit"
	"tutti/internal/core"
	"tutti/internal/endpoint"
)

// An answer is what the replica gave to one call.
type answer struct {
	build func() proto.Message
	err   error
}

var errShed = errors.New("shed")

// exchange has the replica serve requests in order, and returns an answer for each.
// It fails as a whole if they were shed, or if this replica could not serve them.
//
// An admin who acts for an owner waits in that owner's line.
func (g *Gateway) exchange(ctx context.Context, l *lane, owner string, requests ...proto.Message) ([]answer, error) {
	v := visitOf(ctx)
	user := v.caller.User
	if v.caller.Admin && owner != "" {
		user = owner
	}
	var (
		answers = make([]answer, len(requests))
		calls   = make([]*core.Call, len(requests))
		// finished is given the first failure of the whole, or nil after the last answer.
		finished = make(chan error, 1)
		answered atomic.Int32
		sent     func()
	)
	finish := func(err error) {
		select {
		case finished <- err:
		default:
		}
	}
	release := func() { l.Release(user) }
	for i, request := range requests {
		done := func(build func() proto.Message, err error) {
			answers[i] = answer{build, err}
			if l.large {
				sent = releaseSoon(release)
			} else {
				release()
			}
			if unserved(err) {
				finish(err)
			} else if int(answered.Add(1)) == len(answers) {
				finish(nil)
			}
		}
		calls[i] = &core.Call{User: v.caller.User, Admin: v.caller.Admin, Request: request, Done: done}
	}
	l.Add(&admit.Request{Context: ctx, User: user, Calls: calls, Shed: func() { finish(errShed) }})
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case err := <-finished:
		v.sent = sent
		if err != nil {
			return nil, g.explain(ctx, user, err)
		}
		return answers, nil
	}
}

// releaseSoon calls release once: when the result is called, or after sendAllowance.
func releaseSoon(release func()) func() {
	once := sync.OnceFunc(release)
	timer := time.AfterFunc(sendAllowance, once)
	return func() {
		timer.Stop()
		once()
	}
}

// unserved reports whether err is about the replica, and not about one request.
func unserved(err error) bool {
	if err == nil {
		return false
	}
	_, notLeader := errors.AsType[*core.NotLeaderError](err)
	return notLeader || connect.CodeOf(err) == connect.CodeUnavailable
}

// explain puts a failure in the API's terms, with headers that tell what to do.
func (g *Gateway) explain(ctx context.Context, user string, err error) error {
	info, _ := connect.CallInfoForServerContext(ctx)
	if errors.Is(err, errShed) {
		info.ResponseHeader().Set(endpoint.RetryHeader, retryAfter)
		return overloaded(user)
	}
	notLeader, ok := errors.AsType[*core.NotLeaderError](err)
	if !ok {
		return err
	}
	if notLeader.Leader != 0 {
		leader := core.Addr{Peer: g.credential.Addr.Peer, Replica: notLeader.Leader}
		info.ResponseHeader().Set(endpoint.LeaderHeader, strconv.Itoa(leader.Replica))
		info.ResponseHeader().Set(endpoint.LeaderAddressHeader, g.credential.Address(leader))
	}
	return connect.NewError(connect.CodeUnavailable, err.Error())
}
