package client

import (
	"context"

	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
)

// Nodes describes a cluster's nodes and its maintenance windows.
func (c *Client) Nodes(ctx context.Context, cluster string) (*tuttiv1.NodesResponse, error) {
	s, err := c.withNodes(ctx, cluster)
	if err != nil {
		return nil, err
	}
	return call(ctx, s, reads, api.Nodes, &tuttiv1.NodesRequest{})
}

// Drain stops giving some of a cluster's nodes to jobs, declares them dead, or resumes. It is for admins.
func (c *Client) Drain(ctx context.Context, cluster string, request *tuttiv1.DrainRequest) error {
	s, err := c.withNodes(ctx, cluster)
	if err == nil {
		_, err = call(ctx, s, writes, api.Drain, keyed(request))
	}
	return err
}

// Maintain books or removes a maintenance window, and is for admins. It returns the
// running jobs whose limits reach into the window. They are left running.
func (c *Client) Maintain(ctx context.Context, cluster string, request *tuttiv1.MaintainRequest) ([]uint64, error) {
	s, err := c.withNodes(ctx, cluster)
	if err != nil {
		return nil, err
	}
	response, err := call(ctx, s, writes, api.Maintain, keyed(request))
	return response.GetOverlapping(), err
}

func (c *Client) withNodes(ctx context.Context, cluster string) (*scheduler, error) {
	s, err := c.named(ctx, cluster)
	if err == nil && s.group == core.ParentGroup {
		return nil, refusal(connect.CodeInvalidArgument, "the parent has no nodes")
	}
	return s, err
}
