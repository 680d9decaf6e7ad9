package client

import (
	"context"

	"tutti/api/tuttiv1"
)

// Signal sends a signal to a running job's processes, or to those of an array's running tasks.
// It returns once the signal is saved. Each node delivers it once, however often the call is
// retried. A job that has not started is refused, and a finished one is left as it is.
func (c *Client) Signal(ctx context.Context, request *tuttiv1.SignalRequest) (*tuttiv1.Summary, error) {
	s, err := c.forJob(ctx, request.GetId())
	if err != nil {
		return nil, err
	}
	response, err := call(ctx, s, writes, api.Signal, keyed(request))
	return response.GetJob(), err
}
