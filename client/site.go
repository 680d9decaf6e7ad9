package client

import (
	"context"
	"sync"

	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
)

// A Report holds one scheduler's status, or the reason why there is none.
type Report struct {
	// Name is "parent" or a cluster's name.
	Name   string
	Status *tuttiv1.StatusResponse
	Err    error
}

// Clusters asks the parent and every cluster how they are. If one does not
// answer, it returns when ctx ends, with the answers of the rest.
func (c *Client) Clusters(ctx context.Context) (reports []Report) {
	var mu sync.Mutex
	heard := map[*scheduler]*Report{}
	// A new cluster is asked as soon as it is heard of, while others may still be silent.
	var all sync.WaitGroup
	var askRest func()
	askRest = func() {
		mu.Lock()
		defer mu.Unlock()
		for _, s := range c.schedulers() {
			if heard[s] != nil {
				continue
			}
			report := &Report{Name: s.name}
			heard[s] = report
			all.Go(func() {
				if report.Status, report.Err = call(ctx, s, reads, api.Status, &tuttiv1.StatusRequest{}); report.Err == nil {
					report.Err = c.catchUp(ctx)
					askRest()
				}
			})
		}
	}
	askRest()
	all.Wait()
	for _, s := range c.schedulers() {
		if heard[s] != nil {
			reports = append(reports, *heard[s])
		}
	}
	return reports
}

// Status asks one cluster, or the parent, how it is.
func (c *Client) Status(ctx context.Context, name string) (*tuttiv1.StatusResponse, error) {
	s, err := c.named(ctx, name)
	if err != nil {
		return nil, err
	}
	return call(ctx, s, reads, api.Status, &tuttiv1.StatusRequest{})
}

// LacksAccount asks the parent whether the site file has no account of a name.
func (c *Client) LacksAccount(ctx context.Context, account string) (bool, error) {
	status, err := call(ctx, c.schedulers()[core.ParentGroup], reads, api.Status, &tuttiv1.StatusRequest{Account: account})
	return status.GetLacksAccount(), err
}

// Share returns the fair-share standings on one cluster, of one user or, if user
// is empty, of everyone.
func (c *Client) Share(ctx context.Context, cluster, user string) ([]*tuttiv1.Standing, error) {
	s, err := c.named(ctx, cluster)
	if err != nil {
		return nil, err
	}
	if s.group == core.ParentGroup {
		return nil, refusal(connect.CodeInvalidArgument, "fair-share is kept by each cluster, not by the parent")
	}
	response, err := call(ctx, s, reads, api.Share, &tuttiv1.ShareRequest{User: user})
	return response.GetStandings(), err
}
