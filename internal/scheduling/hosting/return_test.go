package hosting_test

import (
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

func TestAGuestThatIsHeldAndReleasedKeepsItsPlace(t *testing.T) {
	for _, newLeader := range []bool{false, true} {
		p := newPair(t)
		filler := p.host.fill(4)
		first, second := p.submit(workflow(100, there(4))), p.submit(workflow(100, there(4)))
		p.home.call(p.home.parent, &tuttiv1.UpdateRequest{Id: first, Held: new(true)})
		if p.wait(5 * time.Second); newLeader {
			p.host.newLeader(siteFile)
			p.reconnect()
			p.wait(5 * time.Second)
		}
		p.home.call(p.home.parent, &tuttiv1.UpdateRequest{Id: first, Held: new(false)})
		p.wait(5 * time.Second)
		p.host.call(p.host.child, &tuttiv1.CancelRequest{Id: filler})
		p.wait(30 * time.Second)
		p.home.want(first, running)
		p.host.want(firstGuest, running)

		p.home.call(p.home.parent, &tuttiv1.UpdateRequest{Id: second, Held: new(true)})
		p.wait(time.Second)
		p.home.call(p.home.parent, &tuttiv1.CancelRequest{Id: second})
		p.wait(time.Second)
		if jobs := p.host.call(p.host.parent, &tuttiv1.ListRequest{}).(*tuttiv1.ListResponse).Jobs; len(jobs) != 1 {
			t.Errorf("after one that was held is cancelled, the host has %v", jobs)
		}
	}
}

func TestADependentOutwaitsAGuestOfWhichAnEndedPartnershipHadNoWord(t *testing.T) {
	p, next := newPair(t), workflow(500, here(1), here(1))
	next.After = []*tuttiv1.Dependency{{Job: p.submit(workflow(500, there(1))), Kind: tuttiv1.Dependency_KIND_AFTER_ANY}}
	id := p.submit(next)
	p.home.parent.Disconnected(homePeer)
	p.home.end()
	p.home.wait(5 * time.Minute)
	p.home.newLeader(siteFile)
	p.home.wait(5 * time.Minute)
	p.home.want(id, waiting)
	p.home.wait(time.Minute)
	p.home.want(id, running)
}

func TestOnlyTheSameSiteKeepsItsRevocationsUnderAnOldName(t *testing.T) {
	for authority, want := range map[string]int{"home": 1, "rebuilt": 0} {
		r := newRig(t, 100)
		r.parent.(core.Partnered).PartnerRevoked(1, []*wire.Revocation{{Replica: 1, Generation: 2}})
		r.end()
		r.wait(time.Minute)
		r.call(r.parent, &tuttiv1.PartnersRequest{Name: "home", Change: &tuttiv1.PartnersRequest_Add{Add: &tuttiv1.PartnerCard{Authority: []byte(authority)}}})
		if revoked := r.machines[0].env.Partners[0].Revoked; len(revoked) != want {
			t.Errorf("the site %q has the revocations %v", authority, revoked)
		}
	}
}
