package hosting_test

import (
	"cmp"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

func TestASiteThatComesAsANewPartnerIsFencedWhileItsOldGuestsRun(t *testing.T) {
	for site, want := range map[string]bool{"home": true, "another": false} {
		p := newPair(t)
		p.submit(workflow(5000, there(1)))
		p.wait(time.Minute)
		r := p.host
		r.want(firstGuest, running)
		r.parent.Disconnected(homePeer)
		r.call(r.parent, &tuttiv1.PartnersRequest{Name: "new", Change: &tuttiv1.PartnersRequest_Add{Add: &tuttiv1.PartnerCard{Authority: []byte("new"), Site: site}}})
		r.call(r.parent, &tuttiv1.PartnersRequest{Name: "new", Change: &tuttiv1.PartnersRequest_Offer{Offer: &tuttiv1.Offer{
			Clusters: []string{"petrel"}, Account: "guests", NodeHours: 100, Users: []*tuttiv1.Offer_User{{Theirs: "ana", Ours: "guest1"}},
		}}})
		r.toHome = nil
		r.parent.Connected(core.PartnerPeer(2))
		r.parent.Receive(core.PartnerPeer(2), &wire.Message{Body: &wire.Message_ToPartner{ToPartner: &wire.ToPartner{Body: &wire.ToPartner_AskTime{AskTime: &wire.AskTime{Asked: 1}}}}})
		fenced := func() bool {
			r.wait(10 * time.Second)
			var last *wire.Inventory
			for _, news := range r.toHome {
				last = cmp.Or(news.GetNews().GetInventory(), last)
			}
			return last == nil || last.Fenced
		}
		before := fenced()
		if r.end(); before != want || fenced() {
			t.Errorf("the site %q was fenced: %v, and once the old partnership has ended: %v", site, before, fenced())
		}
	}
}
