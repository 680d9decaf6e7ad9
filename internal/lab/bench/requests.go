package bench

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/contract/core"
	"tutti/internal/lab/record"
	"tutti/internal/lab/trace"
	"tutti/internal/scheduling/jobspec"
)

// How long the client goes on trying.
const (
	changeWait = time.Minute
	queryWait  = 10 * time.Second
)

// All users share the driver's connections and memory, as real ones do not. So each
// may have only this many submissions and listings in flight, and the rest wait.
const (
	userSubmissions = 1024
	userListings    = 16
)

type windowKey struct{ submitter, listed string }

// windowOf returns what bounds a line's user, or nil.
func (p *player) windowOf(l *trace.Line) chan struct{} {
	key, size := windowKey{submitter: l.User}, userSubmissions
	switch l.Kind() {
	case trace.KindJob:
	case trace.KindQueue:
		key, size = windowKey{listed: l.Queue}, userListings
	default:
		return nil
	}
	if p.windows[key] == nil {
		p.windows[key] = make(chan struct{}, size)
	}
	return p.windows[key]
}

// send starts a request, and does not wait for it.
func (p *player) send(ctx context.Context, l *trace.Line) {
	zero := p.zero
	window, begun := p.windowOf(l), time.Now()
	p.open.Add(1)
	p.requests.Go(func() {
		defer p.open.Add(-1)
		p.awaitNumbers(ctx, l)
		if window != nil {
			window <- struct{}{}
			defer func() { <-window }()
		}
		switch l.Kind() {
		case trace.KindJob:
			if spec := l.Submission(zero, p.builder.Number); spec == nil {
				p.submitted(l, record.NotSent(p.now()), nil)
			} else {
				job, e := exchange(ctx, p, changeWait-time.Since(begun), spec, p.client().Submit)
				p.submitted(l, e, job)
			}
		case trace.KindQueue:
			jobs, e := exchange(ctx, p, queryWait-time.Since(begun), client.Filter{User: l.Queue}, p.client().List)
			p.builder.Listed(l, e, len(jobs))
		case trace.KindCancel:
			_, e := exchangeAbout(ctx, p, l, changeWait, func(ctx context.Context, number uint64) (*tuttiv1.Summary, error) {
				if l.Piece != nil {
					return p.client().CancelPiece(ctx, number, *l.Piece)
				}
				return p.client().Cancel(ctx, number)
			})
			p.builder.Changed(l, e)
		case trace.KindUpdate:
			_, e := exchangeAbout(ctx, p, l, changeWait, func(ctx context.Context, _ uint64) (*tuttiv1.Summary, error) {
				return p.client().Update(ctx, l.Change(p.builder.Number))
			})
			p.builder.Changed(l, e)
		case trace.KindReserve:
			_, e := exchange(ctx, p, changeWait, l.ReserveRequest(zero, ""), p.client().first().Reserve)
			p.builder.AskedToReserve(l, e)
		case trace.KindUpkeep:
			overlapping, e := exchange(ctx, p, changeWait, l, func(ctx context.Context, l *trace.Line) ([]uint64, error) { return p.keepUp(ctx, l, zero) })
			p.builder.KeptUp(l, e, overlapping)
		case trace.KindStatus:
			job, e := exchangeAbout(ctx, p, l, queryWait, p.client().Get)
			p.builder.Queried(l, e, job.GetSummary())
		}
	})
}

func (p *player) keepUp(ctx context.Context, l *trace.Line, zero core.Time) ([]uint64, error) {
	cluster, request := p.site.GroupName(l.Group(p.site)), l.UpkeepRequest(zero, "")
	if drain, ok := request.(*tuttiv1.DrainRequest); ok {
		return nil, p.client().Drain(ctx, cluster, drain)
	}
	return p.client().Maintain(ctx, cluster, request.(*tuttiv1.MaintainRequest))
}

func (p *player) submitted(l *trace.Line, e record.Exchange, job *tuttiv1.Summary) {
	p.builder.Submitted(l, e, job)
	if answered := p.answered[l.ID]; answered != nil {
		close(answered)
	}
}

func exchange[Q, R any](ctx context.Context, p *player, wait time.Duration, request Q, call func(context.Context, Q) (R, error)) (R, record.Exchange) {
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	sent := p.now()
	response, err := call(ctx, request)
	return response, record.Exchange{Sent: sent, Replied: p.now(), Err: coded(err)}
}

// awaitNumbers waits for the answers to the submissions that a line names.
func (p *player) awaitNumbers(ctx context.Context, l *trace.Line) {
	for _, id := range l.Needs() {
		select {
		case <-p.answered[id]:
		case <-ctx.Done():
		}
	}
}

func exchangeAbout[R any](ctx context.Context, p *player, l *trace.Line, wait time.Duration,
	call func(context.Context, uint64) (R, error),
) (none R, _ record.Exchange) {
	number := l.Number(p.builder.Number)
	if number == 0 {
		return none, record.NotSent(p.now())
	}
	return exchange(ctx, p, wait, number, call)
}

// coded turns a client's error into one that the record takes for a refusal
// exactly when the client says that nothing changed.
func coded(err error) error {
	failure, ok := errors.AsType[*client.Error](err)
	switch {
	case !ok:
		return err
	case failure.Is(client.ErrUnknown):
		return connect.NewError(connect.CodeUnknown, err.Error())
	case failure.Expired != nil:
		return jobspec.ExpiredError(failure.Expired)
	}
	if refusal := connect.NewError(failure.Code, err.Error()); record.IsRefusal(refusal) {
		return refusal
	}
	return connect.NewError(connect.CodeFailedPrecondition, err.Error())
}
