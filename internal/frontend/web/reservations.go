package web

import (
	"context"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/text/term"
)

// A reservation has the slots that are in the clusters' plans.
type reservation struct {
	Name    string `json:"name"`
	Account string `json:"account"`
	Where   string `json:"where"`
	Slots   []slot `json:"slots"`
}

type slot struct {
	From  float64 `json:"from"`
	Until float64 `json:"until"`
	Lack  string  `json:"lack"`
}

func fetchReserved(ctx context.Context, c *client.Client) (shown []reservation, _ error) {
	all, err := c.Reserve(ctx, &tuttiv1.ReserveRequest{})
	for _, r := range all {
		var slots []slot
		for _, s := range r.Slots {
			slots = append(slots, slot{s.Begin, s.End, term.Escape(s.Lack)})
		}
		if slots != nil {
			shown = append(shown, reservation{term.Escape(r.Name), term.Escape(r.Account), jobspec.Where(&tuttiv1.JobSpec{Pieces: r.Pieces}), slots})
		}
	}
	return shown, err
}
