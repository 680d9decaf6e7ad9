package client

import (
	"context"
	"strings"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/scheduling/jobspec"
)

// Requeue stops a running job, or an array's running tasks, to run again however they then end.
// With hold, they wait for a release. However often it is retried, it takes effect once.
func (c *Client) Requeue(ctx context.Context, id uint64, hold bool) (*tuttiv1.Summary, error) {
	request := &tuttiv1.UpdateRequest{Id: id, Requeue: true}
	if hold {
		request.Held = &hold
	}
	return c.Update(ctx, request)
}

// prolongRunning follows a change of nothing but limits. A job that is running needs a call of its own for that.
func (c *Client) prolongRunning(ctx context.Context, patience time.Duration, request *tuttiv1.ChangeRequest, outcomes Outcomes) {
	if request.Limit == nil || request.Held != nil || request.Priority != nil {
		return
	}
	var ids []uint64
	begun := map[uint64]int{}
	for i, o := range outcomes {
		if _, seen := begun[o.ID]; !seen && o.Err != nil && strings.Contains(o.Err.Error(), jobspec.TooLateForLimit) {
			ids, begun[o.ID] = append(ids, o.ID), i
		}
	}
	// The errors are in the outcomes.
	_, _ = ChangeAll(ctx, patience, func(ctx context.Context, id uint64) (*tuttiv1.Summary, error) {
		o := &outcomes[begun[id]]
		o.Job, o.Err = c.Update(ctx, &tuttiv1.UpdateRequest{Id: id, Limit: request.Limit, Key: request.Key})
		return o.Job, o.Err
	}, ids)
}
