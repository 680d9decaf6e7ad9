package gateway

import (
	"context"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/endpoint"
)

// A large answer takes memory until its client has read it. It counts for copiesOfAnswer times its size against answerBudget,
// but for at most heaviestAnswer, so that the longest listing still fits.
const (
	largeAnswer    = 16 << 10
	copiesOfAnswer = 3
	answerBudget   = 1 << 30
	heaviestAnswer = answerBudget / 8
	// usualSummary is the size in bytes of what an answer says of one job.
	usualSummary = 100
)

func weightOf(size int) int64 {
	if size < largeAnswer {
		return 0
	}
	return int64(min(copiesOfAnswer*size, heaviestAnswer))
}

// countAnswers stands between every method and its client.
func (g *Gateway) countAnswers(next connect.ServerFunc) connect.ServerFunc {
	return func(ctx context.Context, spec connect.Spec, stream connect.ServerStream) error {
		return next(ctx, spec, countedStream{stream, func(answer proto.Message) error { return g.send(ctx, stream, answer) }})
	}
}

type countedStream struct {
	connect.ServerStream
	send func(proto.Message) error
}

func (s countedStream) Send(answer any) error { return s.send(answer.(proto.Message)) }

// send counts an answer, or one page of a stream, until it has been written. It refuses one for which there is no room,
// unless that tells of a change which has been made. Its user can then make no more until there is room again.
func (g *Gateway) send(ctx context.Context, stream connect.ServerStream, answer proto.Message) error {
	v, size := visitOf(ctx), proto.Size(answer)
	user, weight := v.caller.User, max(weightOf(size)-v.prepaid, 0)
	switch {
	case size > endpoint.MaxAnswerBytes:
		return connect.Errorf(connect.CodeResourceExhausted, "the answer would pass %d MiB: ask about fewer jobs", endpoint.MaxAnswerBytes>>20)
	case weight == 0:
	case v.changed.Load():
		g.answers.Charge(user, weight)
	case !g.answers.Claim(user, weight):
		return g.shed(ctx, user)
	}
	if weight > 0 {
		defer g.answers.Return(user, weight)
	}
	v.sending = size
	return stream.Send(answer)
}

// prepay counts an answer about some jobs before they are changed, while that can still be refused.
func (g *Gateway) prepay(ctx context.Context, jobs int) error {
	v, weight := visitOf(ctx), weightOf(jobs*usualSummary)
	if weight == 0 {
		return nil
	} else if !g.answers.Claim(v.caller.User, weight) {
		return g.shed(ctx, v.caller.User)
	}
	v.prepaid = weight
	context.AfterFunc(v.over, func() { g.answers.Return(v.caller.User, weight) })
	return nil
}

// shed returns the refusal of a call that has changed nothing, and tells its client to try again.
func (g *Gateway) shed(ctx context.Context, user string) error {
	info, _ := connect.CallInfoForServerContext(ctx)
	info.ResponseHeader().Set(endpoint.RetryHeader, retryAfter)
	g.metrics.refusals.WithLabelValues(byOverload).Inc()
	return overloaded(user)
}

// briefly asks one of several questions for one request. It does not keep its place in a lane until the request's end.
func briefly[Request, Response any](ctx context.Context, ask func(context.Context, Request) (Response, error), request Request) (Response, error) {
	over, end := context.WithCancel(context.Background())
	defer end()
	return ask(context.WithValue(ctx, visitKey{}, &visit{caller: visitOf(ctx).caller, over: over}), request)
}
