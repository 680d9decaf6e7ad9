package partners

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/site"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/text/suggest"
)

const (
	mostPartners  = 256
	mostNodeHours = 1e12
	mostCardBytes = 8 << 10
)

// Serve answers a PartnersRequest, unless it returns an error.
func (d *Desk) Serve(call *core.Call, request *tuttiv1.PartnersRequest) error {
	if request.Change != nil {
		if !call.Admin {
			return connect.NewError(connect.CodePermissionDenied, "only an admin may change a partnership")
		}
		p, err := d.change(request)
		if err != nil {
			return connect.NewError(connect.CodeInvalidArgument, err.Error())
		}
		p.save()
		d.Host.Follow(p.row)
		d.env.WhenSaved(d.openSessions)
	}
	response := &tuttiv1.PartnersResponse{}
	for _, p := range d.partners {
		response.Partners = append(response.Partners, p.describe(call.Admin))
	}
	slices.SortFunc(response.Partners, func(a, b *tuttiv1.Partner) int { return cmp.Compare(a.Name, b.Name) })
	d.env.Reply(call, response, nil)
	return nil
}

func (p *partner) describe(admin bool) *tuttiv1.Partner {
	row := p.row
	shown := &tuttiv1.Partner{Name: row.Name, State: row.State, Card: row.Card, Connected: p.connected, Terms: row.Terms, ClockAhead: p.clock.ahead.Seconds()}
	if admin {
		guests, nodeHours := p.Host.Use(int(row.Number))
		shown.Offer, shown.Guests, shown.NodeHours = row.Offer, int32(guests), nodeHours
	}
	return shown
}

func (d *Desk) change(request *tuttiv1.PartnersRequest) (*partner, error) {
	p := d.named(request.Name)
	switch {
	case request.GetAdd() != nil:
		return d.add(request.Name, request.GetAdd())
	case p == nil:
		return nil, fmt.Errorf("this site has no partner %.80q%s", request.Name, suggest.Hint(request.Name, d.names()))
	case request.GetEnd():
		if !p.ended() {
			p.end()
		}
	case p.ended():
		return nil, fmt.Errorf("the partnership with %s has ended: add its card again first", request.Name)
	case request.GetResume():
		p.row.State = tuttiv1.Partner_STATE_ACTIVE
	case request.GetOffer() != nil:
		if err := d.checkOffer(request.GetOffer()); err != nil {
			return nil, err
		}
		p.noteOffered()
		p.row.Offer = proto.CloneOf(request.GetOffer())
	}
	return p, nil
}

// noteOffered comes before an offer is replaced.
func (p *partner) noteOffered() {
	p.row.OnceOffered = slices.Compact(slices.Sorted(slices.Values(slices.Concat(p.row.OnceOffered, p.row.Offer.GetClusters()))))
}

// add begins a partnership, or gives one new addresses.
func (d *Desk) add(name string, card *tuttiv1.PartnerCard) (*partner, error) {
	p := d.named(name)
	same := func(other *partner) bool {
		return !other.ended() && bytes.Equal(other.row.Card.Authority, card.Authority)
	}
	switch i := slices.IndexFunc(d.partners, same); {
	case !site.ValidName(name):
		return nil, fmt.Errorf(`%.80q cannot name a partner: use up to %d letters, digits, "_", "-" and "."`, name, site.MaxName)
	case len(card.Addresses) > core.MaxReplicas || proto.Size(card) > mostCardBytes:
		return nil, errors.New("the card is too large")
	case i >= 0 && d.partners[i] != p:
		return nil, fmt.Errorf("that site is already a partner, named %s", d.partners[i].row.Name)
	case i >= 0:
		p.row.Card = card
		return p, nil
	case p == nil && len(d.partners) == mostPartners:
		return nil, fmt.Errorf("this site has had %d partners, which is the limit", mostPartners)
	case p == nil:
		p = &partner{Desk: d, row: &rows.Partnership{Number: int32(len(d.partners) + 1), Name: name}}
		d.partners = append(d.partners, p)
	case !p.ended():
		return nil, fmt.Errorf("another site is already the partner named %s: end that partnership first, or choose another name", name)
	case p.stillEnding():
		return nil, fmt.Errorf("the last partnership with %s is still ending: try again in %v, or once its jobs have had their grace", name, farewell)
	}
	if p.makeWay(card); !bytes.Equal(card.Authority, p.row.Card.GetAuthority()) {
		p.row.Revoked = nil // They were another site's.
	}
	for _, saved := range p.row.Remotes {
		d.parent.Rejoin(int(saved.Group))
	}
	p.row.State, p.row.Card = tuttiv1.Partner_STATE_ACTIVE, card
	return p, nil
}

func (d *Desk) checkOffer(offer *tuttiv1.Offer) error {
	for i, name := range offer.Clusters {
		switch c := d.site.Cluster(name); {
		case c == nil:
			return fmt.Errorf("unknown cluster %.80q%s", name, suggest.Hint(name, d.site.ClusterNames()))
		case slices.Contains(offer.Clusters[:i], name):
			return fmt.Errorf("the cluster %s is named twice", name)
		}
	}
	switch inRange := offer.NodeHours > 0 && offer.NodeHours <= mostNodeHours; {
	case len(offer.Clusters) > mostRemotes || len(offer.Users) > mostUsers:
		return fmt.Errorf("an offer has at most %d clusters and %d users", mostRemotes, mostUsers)
	case len(offer.Clusters) > 0 && !inRange:
		return errors.New("an offer needs a quota of node-hours, above 0")
	case offer.Priority < 0 || offer.Parts < 0 || offer.StageLimit < 0 || !isAmount(offer.UrgentNodeHours):
		return errors.New("an offer's priority, parts and urgent node-hours cannot be negative")
	case len(offer.Clusters) > 0 && len(offer.Users) == 0:
		return errors.New("an offer needs at least one user")
	}
	seen := map[string]bool{}
	for _, user := range offer.Users {
		if err := d.checkUser(user, cmp.Or(user.GetAccount(), offer.Account)); err != nil {
			return err
		} else if seen[user.Theirs] {
			return fmt.Errorf("their user %s is named twice", user.Theirs)
		}
		seen[user.Theirs] = true
	}
	return nil
}

func (d *Desk) checkUser(user *tuttiv1.Offer_User, account string) error {
	switch {
	case user.GetTheirs() == "" || user.Ours == "":
		return errors.New("each user needs a name there and a name here")
	case user.Ours == "root":
		return errors.New("a guest never runs as root")
	case account != "" && len(d.site.Accounts) > 0 && d.site.Account(account) == nil:
		return fmt.Errorf("the site file lists no account %.80q%s", account, suggest.Hint(account, d.site.AccountNames()))
	}
	return cmp.Or(jobspec.CheckUser(user.Theirs), jobspec.CheckUser(user.Ours), jobspec.CheckWords(account))
}
