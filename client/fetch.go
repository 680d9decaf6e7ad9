package client

import (
	"context"

	"tutti/api/tuttiv1"
)

// Fetch has a finished job's stage_out copied home again. It returns as that begins: the summary's Staging is active until it is over.
func (c *Client) Fetch(ctx context.Context, id uint64) (*tuttiv1.Summary, error) {
	return c.Update(ctx, &tuttiv1.UpdateRequest{Id: id, Fetch: true})
}
