package gateway

import (
	"context"

	"tutti/api/tuttiv1"
)

func (s service) Reserve(ctx context.Context, r *tuttiv1.ReserveRequest) (*tuttiv1.ReserveResponse, error) {
	if r.Change == nil {
		return one[*tuttiv1.ReserveResponse](ctx, s.Gateway, &s.lanes.reports, "", r)
	}
	return logged[*tuttiv1.ReserveResponse](ctx, s.Gateway, "reserve", r, "add", r.GetAdd().GetName(), "remove", r.GetRemove())
}
