package client

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/scheduling/jobspec"
)

// An Order has jobs in batches for [ChangeInOrder].
type Order struct {
	Batches [][]uint64
	client  *Client
	cancels bool
}

// CancelOrder names jobs and arrays that are to be cancelled. If the program runs in one
// of the jobs, that one goes last. It asks nothing of the site, and uses only the ids.
func (c *Client) CancelOrder(ctx context.Context, patience time.Duration, ids []uint64, known []*tuttiv1.Summary) Order {
	order := c.HoldOrder(ctx, patience, ids, known)
	order.cancels = true
	return order
}

// HoldOrder is [Client.CancelOrder] for a hold.
func (c *Client) HoldOrder(_ context.Context, _ time.Duration, ids []uint64, _ []*tuttiv1.Summary) Order {
	var others, own []uint64
	for _, id := range ids {
		if text := strconv.FormatUint(id, 10); text == os.Getenv("TUTTI_JOB_ID") || text == os.Getenv("TUTTI_ARRAY_ID") {
			own = append(own, id)
		} else {
			others = append(others, id)
		}
	}
	return Order{Batches: [][]uint64{others, own}, client: c}
}

// ReleaseOrder is [Client.CancelOrder] for a change that may let jobs start.
func (c *Client) ReleaseOrder(ctx context.Context, patience time.Duration, ids []uint64, known []*tuttiv1.Summary) Order {
	return c.HoldOrder(ctx, patience, ids, known)
}

// ChangeInOrder is [ChangeAll] for an order, whose jobs get no new start until all have been changed. It treats
// a silent scheduler as [Client.Change] does, which is several times faster.
func ChangeInOrder[T any](ctx context.Context, patience time.Duration, do func(context.Context, uint64) (T, error), order Order) ([]T, error) {
	failures, stop := order.stay(ctx, patience)
	defer stop()
	return ChangeAll(ctx, patience, func(ctx context.Context, id uint64) (none T, _ error) {
		if err := failures[core.GroupOf(id)]; err != nil {
			return none, fmt.Errorf("job %d: %w", id, err)
		}
		return do(ctx, id)
	}, order.Batches...)
}

// stay repeats the first round of a cancel or a hold until stop takes it back. It says which schedulers' jobs must be left alone.
func (o Order) stay(ctx context.Context, patience time.Duration) (failures map[int]error, stop func()) {
	ids := slices.Concat(o.Batches...)
	if o.client == nil || len(ids) < 2 {
		return nil, func() {}
	}
	request := &tuttiv1.ChangeRequest{Ids: ids, Cancel: o.cancels}
	if !o.cancels {
		request.Held = new(true)
	}
	ch := change{client: o.client, patience: patience, portions: portionsOf(keyed(request))}
	ch.prepare(ctx)
	last, end := outlast(ctx)
	if i := slices.IndexFunc(ch.portions, (*portion).mayHaveJobs); o.cancels && i >= 0 {
		ch.abandon(last, ch.portions[i].err)
	}
	failures = map[int]error{}
	for _, p := range ch.portions {
		failures[core.GroupOf(p.request.Ids[0])] = p.err
	}
	staying, enough := context.WithCancel(ctx)
	var repeats sync.WaitGroup
	repeats.Go(func() {
		ch.each(func(p *portion) {
			// If these fail, the round lapses, and the calls for the jobs tell of the failure.
			for sleep(staying, jobspec.PreparedLife/3); staying.Err() == nil; sleep(staying, jobspec.PreparedLife/3) {
				_, _ = ch.send(last, p, tuttiv1.ChangeRequest_STEP_PREPARE)
			}
			_, _ = ch.send(last, p, tuttiv1.ChangeRequest_STEP_ABANDON)
		})
	})
	return failures, func() { enough(); repeats.Wait(); end() }
}
