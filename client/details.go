package client

import (
	"context"
	"slices"
	"sync"

	"connectrpc.com/connect/v2"
	"golang.org/x/sync/errgroup"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/endpoint"
	"tutti/internal/scheduling/jobspec"
)

// detailsAtOnce is the most calls that Details has under way at one scheduler.
const detailsAtOnce = 8

// Details gives what listings leave out, for any number of jobs and arrays, by id.
// An id that was never given out is left out. The result is whole, or it fails. If it
// lacks only jobs that have expired, it comes with an [Error] that has one of those.
func (c *Client) Details(ctx context.Context, ids []uint64) (map[uint64]*tuttiv1.Details, error) {
	if err := c.reach(ctx, ids...); err != nil {
		return nil, err
	}
	ids = slices.Compact(slices.Sorted(slices.Values(ids)))
	found := make(map[uint64]*tuttiv1.Details, len(ids))
	var mu sync.Mutex
	var expired error
	all, ctx := errgroup.WithContext(ctx)
	for _, s := range c.schedulers() {
		turns := make(chan struct{}, detailsAtOnce)
		for some := range slices.Chunk(s.own(ids), endpoint.MaxListedIDs) {
			all.Go(func() error {
				turns <- struct{}{}
				answers, err := s.details(ctx, some)
				<-turns
				mu.Lock()
				defer mu.Unlock()
				for _, answer := range answers {
					for _, job := range answer.GetJobs() {
						found[job.Id] = job
					}
					if gone := answer.GetExpired(); len(gone) > 0 {
						expired = s.lastWord(jobspec.ExpiredError(gone[0]), false)
					}
				}
				return err
			})
		}
	}
	if err := all.Wait(); err != nil {
		return nil, err
	}
	return found, expired
}

// details makes one call, or more if the scheduler finds the answer too long.
func (s *scheduler) details(ctx context.Context, ids []uint64) ([]*tuttiv1.DetailsResponse, error) {
	response, err := call(ctx, s, reads, api.Details, &tuttiv1.DetailsRequest{Ids: ids})
	if !refusedAs(err, connect.CodeResourceExhausted) || len(ids) == 1 {
		return []*tuttiv1.DetailsResponse{response}, err
	}
	return inHalves(ids, func(half []uint64) ([]*tuttiv1.DetailsResponse, error) { return s.details(ctx, half) })
}

func inHalves[T any](ids []uint64, ask func([]uint64) ([]T, error)) ([]T, error) {
	first, err := ask(ids[:len(ids)/2])
	if err != nil {
		return nil, err
	}
	rest, err := ask(ids[len(ids)/2:])
	return append(first, rest...), err
}

// own returns those of some ids that are the scheduler's.
func (s *scheduler) own(ids []uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(ids), func(id uint64) bool { return core.GroupOf(id) != s.group })
}
