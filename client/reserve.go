package client

import (
	"context"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
)

// Reserve lists the site's reservations, after any change that the request has. That takes effect once.
func (c *Client) Reserve(ctx context.Context, request *tuttiv1.ReserveRequest) ([]*tuttiv1.Reservation, error) {
	effect := reads
	if request.Change != nil {
		effect, request = writes, keyed(request)
	}
	response, err := call(ctx, c.schedulers()[core.ParentGroup], effect, api.Reserve, request)
	return response.GetReservations(), err
}
