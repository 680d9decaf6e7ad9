package client

import (
	"context"
	"slices"
	"sync"

	"connectrpc.com/connect/v2"
	"golang.org/x/sync/errgroup"

	"tutti/api/tuttiv1"
	"tutti/internal/core"
)

// A Filter narrows a listing. Its zero value keeps everything.
type Filter struct {
	// User keeps one owner's jobs.
	User string
	// Schedulers keeps the jobs of these clusters, and workflows if it holds "parent".
	Schedulers []string
	// SkipEstimates spares the planning that queued jobs' starts need.
	SkipEstimates bool
}

// List returns the unfinished jobs: workflows, and then each cluster's. The
// listing is whole, or it fails with an error that names the missing scheduler.
func (c *Client) List(ctx context.Context, filter Filter) ([]*tuttiv1.Summary, error) {
	for _, name := range filter.Schedulers {
		if _, err := c.named(name); err != nil {
			return nil, err
		}
	}
	lists := make([][]*tuttiv1.Summary, len(c.schedulers))
	all, ctx := errgroup.WithContext(ctx)
	for i, s := range c.schedulers {
		if len(filter.Schedulers) == 0 || slices.Contains(filter.Schedulers, s.name) {
			all.Go(func() error {
				response, err := call(ctx, s, reads, api.List, &tuttiv1.ListRequest{User: filter.User, SkipEstimates: filter.SkipEstimates})
				lists[i] = response.GetJobs()
				return err
			})
		}
	}
	if err := all.Wait(); err != nil {
		return nil, err
	}
	return slices.Concat(lists...), nil
}

// A Report holds one scheduler's status, or the reason why there is none.
type Report struct {
	// Name is "parent" or a cluster's name.
	Name   string
	Status *tuttiv1.StatusResponse
	Err    error
}

// Clusters asks the parent and every cluster how they are. If one does not
// answer, it returns when ctx ends, with the answers of the rest.
func (c *Client) Clusters(ctx context.Context) []Report {
	reports := make([]Report, len(c.schedulers))
	var all sync.WaitGroup
	for i, s := range c.schedulers {
		all.Go(func() {
			status, err := call(ctx, s, reads, api.Status, &tuttiv1.StatusRequest{})
			reports[i] = Report{s.name, status, err}
		})
	}
	all.Wait()
	return reports
}

// Status asks one cluster, or the parent, how it is.
func (c *Client) Status(ctx context.Context, name string) (*tuttiv1.StatusResponse, error) {
	s, err := c.named(name)
	if err != nil {
		return nil, err
	}
	return call(ctx, s, reads, api.Status, &tuttiv1.StatusRequest{})
}

// Share returns the fair-share standings on one cluster, of one user or, if user
// is empty, of everyone.
func (c *Client) Share(ctx context.Context, cluster, user string) ([]*tuttiv1.Standing, error) {
	s, err := c.named(cluster)
	if err != nil {
		return nil, err
	}
	if s == c.schedulers[core.ParentGroup] {
		return nil, refusal(connect.CodeInvalidArgument, "fair-share is kept by each cluster, not by the parent")
	}
	response, err := call(ctx, s, reads, api.Share, &tuttiv1.ShareRequest{User: user})
	return response.GetStandings(), err
}
