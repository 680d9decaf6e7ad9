package client

import (
	"context"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
)

// Partners lists the site's partnerships, after any change that the request has. A change is for admins.
func (c *Client) Partners(ctx context.Context, request *tuttiv1.PartnersRequest) ([]*tuttiv1.Partner, error) {
	effect := reads
	if request.Change != nil {
		effect = writes
	}
	response, err := call(ctx, c.schedulers()[core.ParentGroup], effect, api.Partners, request)
	return response.GetPartners(), err
}

// Card returns the site's name, and what a partner needs in order to add it. It makes no call.
func (c *Client) Card() (site string, _ *tuttiv1.PartnerCard) {
	return c.credential.Site, &tuttiv1.PartnerCard{Authority: c.credential.Card().Authority, Addresses: c.schedulers()[core.ParentGroup].addresses(), Site: c.credential.Site}
}
