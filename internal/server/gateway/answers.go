package gateway

import (
	"context"
	"net/http"
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	"tutti/internal/contract/endpoint"
)

// A large answer takes memory until its client has read it. It counts for copiesOfAnswer times its size against answerBudget,
// but for at most heaviestAnswer, so that the longest listing still fits.
const (
	largeAnswer    = 16 << 10
	copiesOfAnswer = 3
	answerBudget   = 1 << 30
	heaviestAnswer = answerBudget / 8
	// A client must read each largeWrite bytes of it within readerPatience.
	largeWrite     = 128 << 10
	readerPatience = time.Minute
)

// claimAnswer counts an answer to a question until it has been written, or returns the refusal.
func (g *Gateway) claimAnswer(ctx context.Context, size int) error {
	if size < largeAnswer {
		return nil
	}
	v, weight := visitOf(ctx), int64(min(copiesOfAnswer*size, heaviestAnswer))
	if !g.answers.Claim(v.caller.User, weight) {
		return g.shed(ctx, v.caller.User)
	}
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

// An impatientWriter gives up on a client that has stopped reading.
type impatientWriter struct {
	http.ResponseWriter
	patience time.Duration
}

// Unwrap is for http.ResponseController.
func (w impatientWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w impatientWriter) Write(data []byte) (written int, _ error) {
	if len(data) < largeAnswer {
		return w.ResponseWriter.Write(data)
	}
	for part := range slices.Chunk(data, largeWrite) {
		if err := http.NewResponseController(w).SetWriteDeadline(time.Now().Add(w.patience)); err != nil {
			return written, err
		}
		n, err := w.ResponseWriter.Write(part)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

// briefly asks one of several questions for one request. Its answer does not keep its place in a lane, or its share of the budget, until the request's end.
func briefly[Request, Response any](ctx context.Context, ask func(context.Context, Request) (Response, error), request Request) (Response, error) {
	over, end := context.WithCancel(context.Background())
	defer end()
	return ask(context.WithValue(ctx, visitKey{}, &visit{caller: visitOf(ctx).caller, over: over}), request)
}
