package client

import (
	"context"
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
	"tutti/internal/scheduling/jobspec"
)

// Usage adds up what finished jobs were charged, expired ones included. Its lines are largest first. It is whole, or it fails.
func (c *Client) Usage(ctx context.Context, request *tuttiv1.UsageRequest) ([]*tuttiv1.UsageLine, error) {
	return c.bill(ctx, request, func(ctx context.Context, s *scheduler) ([]*tuttiv1.UsageLine, error) {
		response, err := call(ctx, s, reads, api.Usage, request)
		return response.GetLines(), err
	})
}

// UsageOfName is Usage for the jobs with one name. It reads each of them, and so fails if any of the period may have expired.
func (c *Client) UsageOfName(ctx context.Context, request *tuttiv1.UsageRequest, name string) ([]*tuttiv1.UsageLine, error) {
	search := Search{User: request.User, Account: request.Account, Name: name, Since: request.Since, Until: request.Until, ByRecorded: true, Corrected: true}
	return c.bill(ctx, request, func(ctx context.Context, s *scheduler) ([]*tuttiv1.UsageLine, error) {
		bill, period := jobspec.NewBill(request), jobspec.PeriodOf(request.Since, request.Until)
		err := s.pages(ctx, search, func(page *tuttiv1.HistoryResponse) error {
			if page.ExpiredUntil != 0 {
				return refusal(connect.CodeOutOfRange, "jobs up to %s have expired, and their names with them, so choose a later period",
					time.Unix(int64(page.ExpiredUntil)+1, 0).Format(time.DateTime))
			}
			for _, job := range page.Jobs {
				for _, charge := range jobspec.Charges(job) {
					if period.Has(charge.At) {
						bill.Add(job.User, job.Account, charge)
					}
				}
			}
			return nil
		})
		return bill.Lines(), err
	})
}

// bill joins the lines of the schedulers that a request concerns.
func (c *Client) bill(ctx context.Context, request *tuttiv1.UsageRequest,
	ask func(context.Context, *scheduler) ([]*tuttiv1.UsageLine, error),
) ([]*tuttiv1.UsageLine, error) {
	if slices.Contains(request.Clusters, "parent") {
		return nil, refusal(connect.CodeInvalidArgument, "the parent has no nodes, so nothing is used there: name the clusters")
	}
	var names []string
	if len(request.Clusters) > 0 {
		// A partner's cluster has only the parent's jobs.
		names = slices.DeleteFunc(append([]string{"parent"}, request.Clusters...), func(name string) bool { return jobspec.Remote(&tuttiv1.Piece{Cluster: name}) })
	}
	lines, err := gather(ctx, c, names, ask)
	whole := jobspec.NewBill(request)
	whole.Join(lines)
	return whole.Lines(), err
}
