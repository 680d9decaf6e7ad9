package hosting_test

import (
	"slices"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/coretest"
	"tutti/internal/contract/wire"
)

func (r *rig) postArray(tasks uint64) {
	for task := range tasks {
		r.post(&wire.ToChild{Body: &wire.ToChild_Watch{Watch: &wire.Watch{Part: part(1000*(task+10), 1)}}})
	}
}

func (r *rig) promise(p *wire.Part) {
	r.Helper()
	if r.ask(p); !r.hold(p, &wire.Task{}) {
		r.Fatal("it was not held")
	}
	r.order(&wire.ToChild{Body: &wire.ToChild_Commit{Commit: &wire.Commit{Job: p.Job, Attempt: 1, Revision: 1}}})
}

func TestAGoPassesAnArrayButNotItsOwnGuestsOrders(t *testing.T) {
	r, p := newRig(t, 1e9), part(1000, 1)
	r.promise(p)
	r.postArray(9000)
	r.wait(4 * time.Second)
	r.toChild = nil
	r.post(&wire.ToChild{Body: &wire.ToChild_Decline{Decline: &wire.Decline{Job: p.Job}}})
	r.order(&wire.ToChild{Body: &wire.ToChild_Go{Go: &wire.Go{Job: p.Job, Attempt: 1, Revision: 1, Meeting: &wire.Meeting{}}}})
	own := slices.DeleteFunc(r.toChild, func(m *wire.ToChild) bool { return m.GetDecline() == nil && m.GetGo() == nil })
	if len(own) != 2 || own[1].GetGo() == nil {
		t.Errorf("the child got %v", own)
	}
}

func TestAUsersAskPassesOnlyOtherUsersArrays(t *testing.T) {
	r := newRig(t, 1e9)
	r.call(r.parent, &tuttiv1.PartnersRequest{Name: "home", Change: &tuttiv1.PartnersRequest_Offer{Offer: &tuttiv1.Offer{
		Clusters: []string{"petrel"}, Account: "guests", NodeHours: 1e9,
		Users: []*tuttiv1.Offer_User{{Theirs: "ana", Ours: "guest1"}, {Theirs: "ben", Ours: "guest2"}},
	}}})
	r.postArray(9000)
	anas, bens := part(1000, 1), part(2000, 1)
	bens.User = "ben"
	r.post(askFor(anas))
	r.post(askFor(bens))
	quoted := func(p *wire.Part) bool {
		return slices.ContainsFunc(r.toHome, func(m *wire.News) bool { return m.GetNews().GetQuote().GetJob() == p.Job })
	}
	if r.wait(time.Second); quoted(anas) || !quoted(bens) {
		t.Errorf("after a second, ana has a quote: %v, and ben: %v", quoted(anas), quoted(bens))
	}
	if r.wait(20 * time.Second); !quoted(anas) {
		t.Error("ana never had one")
	}
}

func TestGuestsAreDismissedInSlices(t *testing.T) {
	const guests = 3000
	r := newRig(t, 1e9)
	r.postArray(guests)
	r.wait(10 * time.Second)
	coretest.Call(r.parent, "admin", &tuttiv1.PartnersRequest{Name: "home", Change: &tuttiv1.PartnersRequest_End{End: true}})
	r.parent.Advance()
	if sent := len(r.machines[0].env.Sent); sent > guests/2 {
		t.Errorf("one batch sent %d messages", sent)
	}
	r.wait(time.Second)
	if told := len(slices.DeleteFunc(r.toHome, func(m *wire.News) bool { return m.GetDismissal() == nil })); told != guests {
		t.Errorf("the home was told of %d dismissals", told)
	}
	r.parent.Disconnected(homePeer)
	r.wait(time.Second)
	if left := r.call(r.parent, &tuttiv1.PartnersRequest{}).(*tuttiv1.PartnersResponse).Partners[0].Guests; left != 0 {
		t.Errorf("%d guests are left", left)
	}
}
