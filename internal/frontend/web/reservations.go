package web

import (
	"context"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/text/term"
)

// fetchReserved returns each reservation's next slot. The parent's warnings tell of those that are short.
func fetchReserved(ctx context.Context, c *client.Client) (slots []closure, _ error) {
	all, err := c.Reserve(ctx, &tuttiv1.ReserveRequest{})
	for _, r := range all {
		if len(r.Slots) > 0 {
			label := r.Name + " keeps " + jobspec.Where(&tuttiv1.JobSpec{Pieces: r.Pieces}) + " for " + r.Account
			slots = append(slots, closure{Label: term.Escape(label), From: r.Slots[0].Begin, Until: r.Slots[0].End})
		}
	}
	return slots, err
}
