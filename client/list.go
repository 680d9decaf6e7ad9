package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"connectrpc.com/connect/v2"
	"golang.org/x/sync/errgroup"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/endpoint"
	"tutti/internal/scheduling/jobspec"
)

// A Filter narrows a listing. Its zero value keeps everything.
type Filter struct {
	// User keeps one owner's jobs.
	User string
	// Schedulers keeps the jobs of these clusters, and workflows if it holds "parent".
	Schedulers []string
	// SkipEstimates spares the planning that queued jobs' starts need.
	SkipEstimates bool
	// IDs keeps these jobs, and the tasks of these arrays, even if they have finished.
	// Only their schedulers are asked. An id that was never given out is left out.
	IDs []uint64
	// Expired is given those of them that are no longer kept, perhaps on several goroutines at once. If it is nil, any such fails the listing.
	Expired func(jobs []*tuttiv1.Expired)
	// Pieces sets the Piece of each ordinary job.
	Pieces bool
	// Partial lists a workflow as unknown, instead of failing, if one of its clusters is out of reach.
	Partial bool
	// Clusters, if any are named, does so for the workflows that can use none of them.
	Clusters []string
	// Stopping adds the finished jobs of which something may still be running, as in the grace of a cancel.
	Stopping bool
}

// List returns the unfinished jobs: workflows, and then each cluster's. The
// listing is whole, or it fails with an error that names the missing scheduler.
func (c *Client) List(ctx context.Context, filter Filter) ([]*tuttiv1.Summary, error) {
	if err := c.reach(ctx, filter.IDs...); err != nil {
		return nil, err
	}
	return gather(ctx, c, filter.Schedulers, func(ctx context.Context, s *scheduler) ([]*tuttiv1.Summary, error) {
		if len(filter.IDs) == 0 {
			return s.list(ctx, filter, nil)
		}
		var jobs []*tuttiv1.Summary
		for ids := range slices.Chunk(s.own(filter.IDs), endpoint.MaxListedIDs) {
			some, err := s.list(ctx, filter, ids)
			if err != nil {
				return nil, err
			}
			jobs = append(jobs, some...)
		}
		return distinct(jobs), nil
	})
}

// A Search picks jobs by the fields that are set.
type Search struct {
	User, Account, Name string
	// Since leaves out jobs that ended before it, in seconds since the Unix epoch.
	Since float64
	// Until leaves out those that entered the history at that time or later, and SubmittedBefore those that were submitted then or later.
	Until, SubmittedBefore float64
	// ByRecorded has Since go by when a job entered the history, which may be long after its end.
	// Periods that are told apart by Recorded then have each job once. Since is refused without it.
	ByRecorded bool
	// Corrected also keeps the jobs whose charges have been corrected from Since on.
	Corrected bool
	// Schedulers and Clusters are as in a [Filter].
	Schedulers, Clusters []string
	// Estimates has Jobs give queued jobs' expected starts, and exact reasons.
	Estimates bool
	// Pieces has Jobs set the Piece of each unfinished ordinary job.
	Pieces bool
	// Expired, unless it is nil, is told if jobs of the period may have expired, and up to which time.
	Expired func(until float64)
}

func (s Search) request() *tuttiv1.HistoryRequest {
	return &tuttiv1.HistoryRequest{
		User: s.User, Account: s.Account, Name: s.Name, ByRecorded: s.ByRecorded, Corrected: s.Corrected,
		Since: s.Since, Until: s.Until, SubmittedBefore: s.SubmittedBefore,
	}
}

// History returns the finished jobs that are still kept, in the order of List. It too is whole, or it fails.
func (c *Client) History(ctx context.Context, search Search) ([]*tuttiv1.Summary, error) {
	r := &reading{Search: search}
	defer r.end()
	return gather(ctx, c, search.Schedulers, r.history)
}

// HistoryPages is History in bounded memory. It calls take with one page at a time, and stops at its first error.
func (c *Client) HistoryPages(ctx context.Context, search Search, take func(*tuttiv1.HistoryResponse) error) error {
	var turn sync.Mutex
	var done []string
	_, err := gather(ctx, c, search.Schedulers, func(ctx context.Context, s *scheduler) ([]struct{}, error) {
		turn.Lock()
		defer turn.Unlock()
		// All are asked again if the site's clusters change meanwhile.
		if slices.Contains(done, s.name) {
			return nil, nil
		}
		err := s.pages(ctx, search, take)
		if err == nil {
			done = append(done, s.name)
		}
		return nil, err
	})
	return err
}

// Jobs returns both finished and unfinished jobs. A job that ends meanwhile
// is there once.
func (c *Client) Jobs(ctx context.Context, search Search) ([]*tuttiv1.Summary, error) {
	wanted, r := search.request(), &reading{Search: search}
	defer r.end()
	return gather(ctx, c, search.Schedulers, func(ctx context.Context, s *scheduler) ([]*tuttiv1.Summary, error) {
		// Jobs move only from the queue to the history, so this order misses none.
		live, err := s.list(ctx, Filter{User: search.User, SkipEstimates: !search.Estimates, Pieces: search.Pieces, Clusters: search.Clusters}, nil)
		if err != nil {
			return nil, err
		}
		live = slices.DeleteFunc(live, func(job *tuttiv1.Summary) bool { return !jobspec.Matches(wanted, job) })
		finished, err := r.history(ctx, s)
		return distinct(append(finished, live...)), err
	})
}

// distinct sorts jobs by id, and keeps the first of each.
func distinct(jobs []*tuttiv1.Summary) []*tuttiv1.Summary {
	slices.SortStableFunc(jobs, func(a, b *tuttiv1.Summary) int { return cmp.Compare(a.Id, b.Id) })
	return slices.CompactFunc(jobs, func(a, b *tuttiv1.Summary) bool { return a.Id == b.Id })
}

// gather asks the named schedulers, or all of them, at once.
func gather[T any](ctx context.Context, c *Client, names []string, ask func(context.Context, *scheduler) ([]T, error)) ([]T, error) {
	for _, name := range names {
		if _, err := c.named(ctx, name); err != nil {
			return nil, err
		}
	}
	var lists [][]T
	err := c.visit(ctx, func(schedulers []*scheduler) error {
		lists = append(lists, make([][]T, len(schedulers))...)
		all, ctx := errgroup.WithContext(ctx)
		for _, s := range schedulers {
			if len(names) == 0 || slices.Contains(names, s.name) {
				all.Go(func() (err error) {
					lists[s.group], err = ask(ctx, s)
					return err
				})
			}
		}
		return all.Wait()
	})
	if errors.Is(err, errDropped) {
		return gather(ctx, c, names, ask)
	} else if err != nil {
		return nil, err
	}
	return slices.Concat(lists...), nil
}

// list makes one call, or more if the ids are arrays with more tasks than one call may ask for.
func (s *scheduler) list(ctx context.Context, filter Filter, ids []uint64) ([]*tuttiv1.Summary, error) {
	response, err := call(ctx, s, reads, api.List, &tuttiv1.ListRequest{
		User: filter.User, SkipEstimates: filter.SkipEstimates, Ids: ids, Pieces: filter.Pieces, Partial: filter.Partial, Clusters: filter.Clusters,
		Stopping: filter.Stopping,
	})
	if gone := response.GetExpired(); len(gone) > 0 && filter.Expired == nil {
		return nil, s.lastWord(jobspec.ExpiredError(gone[0]), false)
	} else if len(gone) > 0 {
		filter.Expired(gone)
	}
	if !refusedAs(err, connect.CodeInvalidArgument) || len(ids) < 2 {
		return response.GetJobs(), err
	}
	return inHalves(ids, func(half []uint64) ([]*tuttiv1.Summary, error) { return s.list(ctx, filter, half) })
}

// A reading is one search of several schedulers' histories.
type reading struct {
	Search
	mu           sync.Mutex
	expiredUntil float64
}

func (r *reading) history(ctx context.Context, s *scheduler) (jobs []*tuttiv1.Summary, _ error) {
	err := s.pages(ctx, r.Search, func(page *tuttiv1.HistoryResponse) error {
		jobs = append(jobs, page.Jobs...)
		r.mu.Lock()
		defer r.mu.Unlock()
		r.expiredUntil = max(r.expiredUntil, page.ExpiredUntil)
		return nil
	})
	return jobs, err
}

func (r *reading) end() {
	if r.expiredUntil != 0 && r.Expired != nil {
		r.Expired(r.expiredUntil)
	}
}

func (s *scheduler) pages(ctx context.Context, search Search, take func(*tuttiv1.HistoryResponse) error) error {
	for request := search.request(); ; {
		page, err := call(ctx, s, reads, api.History, request)
		if err != nil {
			return err
		}
		if err := take(page); err != nil || len(page.NextPage) == 0 {
			return err
		}
		request = search.request()
		request.Page = page.NextPage
	}
}
