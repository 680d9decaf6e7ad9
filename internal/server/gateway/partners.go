package gateway

import (
	"bytes"
	"context"

	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/pki"
)

func (s service) Partners(ctx context.Context, r *tuttiv1.PartnersRequest) (*tuttiv1.PartnersResponse, error) {
	if r.Change == nil {
		return one[*tuttiv1.PartnersResponse](ctx, s.Gateway, &s.lanes.reports, "", r)
	}
	details := []any{"name", r.Name, "end", r.GetEnd(), "resume", r.GetResume()}
	if card := r.GetAdd(); card != nil {
		if err := (pki.Card{Authority: card.Authority, Addresses: card.Addresses}).Check(); err != nil {
			return nil, connect.Errorf(connect.CodeInvalidArgument, "the card cannot be used: %v", err)
		} else if bytes.Equal(card.Authority, s.credential.Card().Authority) {
			return nil, connect.NewError(connect.CodeInvalidArgument, "that is this site's own card: give it to the partner's admin, and add theirs")
		}
		details = append(details, "card", pki.Fingerprint(card.Authority), "addresses", card.Addresses)
	} else if offer := r.GetOffer(); offer != nil {
		details = append(details, "offer", offer)
	}
	return logged[*tuttiv1.PartnersResponse](ctx, s.Gateway, "partner", r, details...)
}
