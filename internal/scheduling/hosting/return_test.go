package hosting_test

import (
	"slices"
	"strings"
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

func TestAnUrgentAccountPaysForItsVictimsNodesAtAnotherSite(t *testing.T) {
	for _, atHome := range []bool{true, false} {
		p, victim := newPair(t), workflow(500, here(4), there(4))
		r := map[bool]*rig{true: p.home, false: p.host}[atHome]
		*r = *rigOf(t, strings.Replace(siteFile, `"rich"`, `"rich"`+"\nurgent_node_hours = 100", 1), 100)
		p.reconnect()
		p.wait(time.Second)
		victim.Preemptible = true
		p.submit(victim)
		p.wait(90 * time.Second)
		urgent := workflow(1, here(1))
		urgent.User, urgent.Account, urgent.Urgent = "olga", "rich", true
		r.call(r.parent, &tuttiv1.SubmitRequest{Spec: urgent})
		p.wait(20 * time.Second)
		standings := r.call(r.child, &tuttiv1.ShareRequest{User: "olga"}).(*tuttiv1.ShareResponse).Standings
		if !slices.ContainsFunc(standings, func(s *tuttiv1.Standing) bool { return s.User == "olga" && s.Usage > 8*90 && s.Usage < 8*120 }) {
			t.Errorf("for 8 nodes that ran for 100 s, the standings are %v", standings)
		}
	}
}
