package client

import (
	"context"

	"tutti/api/tuttiv1"
)

// Settle ends a job that is held because nobody knows how it ended, as completed or as failed.
// Its dependents go by that. With an array's id, it ends every such task.
func (c *Client) Settle(ctx context.Context, id uint64, completed bool) (*tuttiv1.Summary, error) {
	state := tuttiv1.State_STATE_FAILED
	if completed {
		state = tuttiv1.State_STATE_COMPLETED
	}
	return c.Update(ctx, &tuttiv1.UpdateRequest{Id: id, Settle: state})
}
