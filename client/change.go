package client

import (
	"context"
	"encoding/binary"
	"errors"
	"hash/fnv"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/scheduling/jobspec"
)

// failoverPatience outlasts a change of leader.
const failoverPatience = 3 * time.Second

// Change cancels or updates jobs, arrays and workflows of any schedulers as one. No job that it cancels or
// holds starts because of it, and those that it releases compete in the queue's own order. It sets the request's step itself.
//
// It gives up on a scheduler that is silent for the whole of patience, which is endless if it is zero. A cancel then
// ends nothing, since the silent one's jobs may depend on the others. Any other change is made where it can be.
// If ctx ends between the two rounds that several schedulers take, Change uses up to 3 s more to finish or take back the first.
func (c *Client) Change(ctx context.Context, patience time.Duration, request *tuttiv1.ChangeRequest) (outcomes Outcomes) {
	defer func() { c.prolongRunning(ctx, patience, request, outcomes) }()
	ch := change{client: c, patience: patience, portions: portionsOf(keyed(request))}
	if len(ch.portions) < 2 {
		ch.round(ctx, 0)
		return outcomesOf(request.Ids, ch.portions)
	}
	if request.Cancel {
		ch.introduce(request.Ids)
	}
	ch.prepare(ctx)
	last, stop := outlast(ctx)
	defer stop()
	switch i := slices.IndexFunc(ch.portions, (*portion).mayHaveJobs); {
	case request.Cancel && i >= 0:
		ch.abandon(last, ch.portions[i].err)
	case jobspec.Withdraws(request):
		ch.round(last, 0)
	default:
		ch.letStart(last)
	}
	return outcomesOf(request.Ids, ch.portions)
}

type change struct {
	client   *Client
	patience time.Duration
	portions []*portion
}

// A portion is what one scheduler has of a change. Once it has an error, it is sent nothing more.
type portion struct {
	request  *tuttiv1.ChangeRequest
	response *tuttiv1.ChangeResponse
	err      error
}

// mayHaveJobs reports whether a portion has failed, and not for lack of such a scheduler.
func (p *portion) mayHaveJobs() bool { return p.err != nil && !refusedAs(p.err, connect.CodeNotFound) }

func portionsOf(request *tuttiv1.ChangeRequest) (portions []*portion) {
	blank, byGroup := proto.CloneOf(request), map[int]*portion{}
	blank.Ids = nil
	for _, id := range request.Ids {
		p := byGroup[core.GroupOf(id)]
		if p == nil {
			p = &portion{request: proto.CloneOf(blank)}
			byGroup[core.GroupOf(id)], portions = p, append(portions, p)
		}
		p.request.Ids = append(p.request.Ids, id)
	}
	return portions
}

// introduce tells each scheduler of a cancel which others to ask, should its second round not come.
func (ch change) introduce(ids []uint64) {
	digest := fnv.New64a()
	_ = binary.Write(digest, binary.BigEndian, slices.Compact(slices.Sorted(slices.Values(ids)))) // A hash takes anything.
	for _, p := range ch.portions {
		p.request.Digest, p.request.Others = digest.Sum64(), nil
		for _, other := range ch.portions {
			if other != p {
				p.request.Others = append(p.request.Others, slices.Min(other.request.Ids))
			}
		}
		slices.Sort(p.request.Others)
	}
}

// each calls do at once for all the portions that have not failed.
func (ch change) each(do func(*portion)) {
	var all sync.WaitGroup
	for _, p := range ch.portions {
		if p.err == nil {
			all.Go(func() { do(p) })
		}
	}
	all.Wait()
}

func (ch change) round(ctx context.Context, step tuttiv1.ChangeRequest_Step) {
	ch.each(func(p *portion) { p.response, p.err = ch.send(ctx, p, step) })
}

func (ch change) send(ctx context.Context, p *portion, step tuttiv1.ChangeRequest_Step) (response *tuttiv1.ChangeResponse, _ error) {
	request := proto.CloneOf(p.request)
	request.Step = step
	l, errs := newLine(ctx, ch.patience), make([]error, 1)
	defer l.end(nil)
	l.run([]int{0}, errs, func(int) error {
		s, err := ch.client.forJob(l.ctx, request.Ids[0])
		if err == nil {
			response, err = call(l.ctx, s, writes, l.change, request)
		}
		return err
	})
	return response, errs[0]
}

// change makes one try. A scheduler answers only when it has changed every job, and a few ids can stand
// for a million. So patience does not run out while the replica that has the call answers others.
func (l *line) change(replica api, ctx context.Context, request *tuttiv1.ChangeRequest) (*tuttiv1.ChangeResponse, error) { //nolint:revive // the form of a method of api
	trying, stop := context.WithCancel(l.ctx) // ctx has the headers of one call.
	defer stop()
	go func() {
		for sleep(trying, l.patience/4); trying.Err() == nil; sleep(trying, l.patience/4) {
			if _, err := replica.Status(trying, &tuttiv1.StatusRequest{}); err == nil {
				l.clock.Reset(l.patience)
			}
		}
	}()
	return replica.Change(ctx, request)
}

// prepare repeats a first round that was slow, since the earliest answers may be about to lapse.
func (ch change) prepare(ctx context.Context) {
	for range 3 {
		began := time.Now()
		ch.round(ctx, tuttiv1.ChangeRequest_STEP_PREPARE)
		if time.Since(began) < jobspec.PreparedLife/3 || ctx.Err() != nil || !jobspec.Withdraws(ch.portions[0].request) {
			return
		}
	}
}

// abandon takes back the first round, for another portion's failure.
func (ch change) abandon(ctx context.Context, failure error) {
	cause := &Error{Kind: ErrUnavailable, Code: connect.CodeUnavailable}
	if other, ok := errors.AsType[*Error](failure); ok {
		*cause = *other
	}
	if cause.Is(ErrUnknown) {
		cause.Kind = ErrUnavailable
	}
	cause.Message += "; no job was cancelled, since that could start the ones there: to cancel the rest now, leave those out"
	ch.each(func(p *portion) {
		_, _ = ch.send(ctx, p, tuttiv1.ChangeRequest_STEP_ABANDON) // It would lapse anyway.
		p.err = cause
	})
}

// letStart is the second round of a change that the first has made.
func (ch change) letStart(ctx context.Context) {
	ch.each(func(p *portion) {
		p.request.Describe = false
		_, _ = ch.send(ctx, p, 0) // A lapse would do the same.
	})
}

// outlast returns a context that ends some time after the caller's.
func outlast(caller context.Context) (_ context.Context, stop func()) {
	ctx, end := context.WithCancelCause(context.WithoutCancel(caller))
	forget := context.AfterFunc(caller, func() {
		sleep(ctx, failoverPatience)
		end(context.Cause(caller))
	})
	return ctx, func() { forget(); end(nil) }
}
