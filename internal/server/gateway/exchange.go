package gateway

import (
	"context"
	"errors"
	"strconv"
	"sync/atomic"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/endpoint"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/server/admit"
)

// An answer is what the replica gave to one call.
type answer struct {
	build func() proto.Message
	err   error
}

// exchange has the replica serve requests in order, and returns an answer for each.
// It fails as a whole if they were shed, or if this replica could not serve them.
func (g *Gateway) exchange(ctx context.Context, l *lane, owner string, requests ...proto.Message) ([]answer, error) {
	v, user := visitOf(ctx), lineOf(ctx, owner)
	if l == &g.lanes.changes && !v.changed.Swap(true) && g.answers.Overdrawn(v.caller.User) {
		return nil, g.shed(ctx, v.caller.User)
	}
	answers, err := g.await(ctx, v, l, user, requests...)
	if err != nil {
		return nil, err
	} else if answers == nil || errors.Is(answers[0].err, errNoWorker) {
		return nil, g.shed(ctx, user)
	}
	info, _ := connect.CallInfoForServerContext(ctx)
	for _, a := range answers {
		g.metrics.countFailure(a.err)
	}
	return answers, g.unserved(answers, info.ResponseHeader())
}

// lineOf returns the user in whose line a request waits. An admin who acts for an owner waits in that owner's.
func lineOf(ctx context.Context, owner string) string {
	if caller := visitOf(ctx).caller; !caller.Admin || owner == "" {
		return caller.User
	}
	return owner
}

var errNoWorker = errors.New("no worker has come free in time")

// inTurn has a worker do something for a question, unless none is free in time or its asker has gone.
func (g *Gateway) inTurn(ctx context.Context, user string, work func()) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if !g.workers.Run(ctx, user, work) {
		return errNoWorker
	}
	return nil
}

// await puts requests in a user's line. It returns no answers if they were shed.
func (g *Gateway) await(ctx context.Context, v *visit, l *lane, user string, requests ...proto.Message) ([]answer, error) {
	var (
		answers = make([]answer, len(requests))
		calls   = make([]*core.Call, len(requests))
		// served is given true after the last answer, or false if there will be none.
		served   = make(chan bool, 1)
		answered atomic.Int32
	)
	revoked := func() error {
		if err := g.credential.Revoked.Check(v.caller); err != nil {
			return connect.NewError(connect.CodeUnauthenticated, err.Error())
		}
		return nil
	}
	inTurn := func(work func()) error { return g.inTurn(ctx, user, work) }
	for i, request := range requests {
		done := func(build func() proto.Message, err error) {
			answers[i] = answer{build, err}
			if l.large {
				context.AfterFunc(v.over, l.Hold(user, sendAllowance))
			} else {
				l.Release(user)
			}
			if int(answered.Add(1)) == len(answers) {
				served <- true
			}
		}
		calls[i] = &core.Call{User: v.caller.User, Admin: v.caller.Admin, Request: request, Revoked: revoked, Workers: inTurn, Done: done}
		if len(calls) > 1 {
			calls[i].Batch = calls[0]
		}
		if _, submits := request.(*tuttiv1.SubmitRequest); submits {
			jobspec.Prepare(g.site, g.credential.Addr.Group, calls[i]) // A refusal is the leader's to give.
		}
	}
	l.Add(&admit.Request{Context: ctx, User: user, Calls: calls, Shed: func() { served <- false }})
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case ok := <-served:
		if !ok {
			return nil, nil
		}
		return answers, nil
	}
}

// unserved returns the last failure that is about the replica and not about one
// call, if there is one, and sets the headers that tell a client what to do.
func (g *Gateway) unserved(answers []answer, header *connect.Header) error {
	var last *core.NotLeaderError
	unseen := true
	for _, a := range answers {
		notLeader, ok := errors.AsType[*core.NotLeaderError](a.err)
		unseen = unseen && ok && notLeader.Unseen
		if ok {
			last = notLeader
		}
	}
	if last == nil {
		return nil
	}
	if unseen {
		header.Set(endpoint.UnseenHeader, "yes")
	}
	if last.Leader != 0 {
		header.Set(endpoint.LeaderHeader, strconv.Itoa(last.Leader))
		header.Set(endpoint.LeaderAddressHeader, g.addressOf(last.Leader))
	}
	return connect.NewError(connect.CodeUnavailable, last.Error())
}
