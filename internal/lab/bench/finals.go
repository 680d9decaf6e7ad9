package bench

import (
	"context"

	"connectrpc.com/connect/v2"
	"golang.org/x/sync/errgroup"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/lab/record"
)

// asker is the record.Asker of a live site.
type asker struct {
	ctx context.Context
	*player
}

func (a asker) List(group int) ([]*tuttiv1.Summary, error) {
	filter := client.Filter{Schedulers: []string{a.site.GroupName(group)}, SkipEstimates: true}
	ctx, cancel := context.WithTimeout(a.ctx, changeWait)
	defer cancel()
	return a.client().List(ctx, filter)
}

func (a asker) Get(numbers []uint64) ([]*tuttiv1.Summary, error) {
	const together = 64
	jobs := make([]*tuttiv1.Summary, len(numbers))
	calls, ctx := errgroup.WithContext(a.ctx)
	calls.SetLimit(together)
	for i, number := range numbers {
		calls.Go(func() error {
			job, e := exchange(ctx, a.player, changeWait, number, a.client().Peek)
			jobs[i], e.Err = record.OrExpired(job.GetSummary(), e.Err)
			if e.Err != nil && connect.CodeOf(e.Err) != connect.CodeNotFound {
				return e.Err
			}
			return nil
		})
	}
	return jobs, calls.Wait()
}
