package main

import (
	"errors"
	"time"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/scheduling/jobspec"
)

// The partners' names, which are those of their folders in a fixture too.
const homeSite, hostSite = "home", "coast"

const hostText = `name = "coast"
parent = { replicas = 1 }
policy = { horizon = "3650d", keep = "1s" }

[[cluster]]
name = "petrel"
replicas = 1
nodes = [{ names = "petrel[1-8]", cpus = 4, memory = "8G" }]
agent = [{ nodes = "petrel[1-8]" }]
`

func writePartners(home, host *stage) {
	home.up(homeText)
	defer home.run("down")
	host.up(hostText)
	defer host.run("down")
	home.playRetired()
	home.befriend(host)
	host.befriend(home)
	host.run("partner", "offer", homeSite, "--cluster", "petrel", "--user", "ann=guest", "--node-hours", "10000", "--priority", "1")
	for len(must(home.client.Partners(home.ctx, &tuttiv1.PartnersRequest{}))[0].Terms.GetClusters()) == 0 {
		time.Sleep(20 * time.Millisecond)
	}
	host.playExpired()
	home.runAndPromise(&spec{Name: "abroad", Pieces: append(on("plain"), pieces("coast/petrel")...)})
	home.playKinds()
	for _, guest := range must(host.client.List(host.ctx, client.Filter{})) {
		host.jobs = append(host.jobs, guest.Id)
		host.said.Then[guest.Id] = jobspec.Word(guest.State)
	}
	cutPower(home, host)
}

func (s *stage) befriend(other *stage) {
	name, card := other.client.Card()
	must(s.client.Partners(s.ctx, &tuttiv1.PartnersRequest{Name: name, Change: &tuttiv1.PartnersRequest_Add{Add: card}}))
}

// playExpired leaves a job and a workflow of which only the bills, the keys and the final states are kept.
func (s *stage) playExpired() {
	s.said.Expired = map[string]uint64{}
	for key, all := range map[string][]*tuttiv1.Piece{"job": pieces("petrel"), "workflow": pieces("petrel", "petrel")} {
		id := must(s.client.Submit(s.ctx, s.keyed(key, &spec{User: pastUser, Limit: 60, Runtime: new(0.5), Pieces: all}))).Id
		s.said.Expired[key] = id
	}
	for _, id := range s.said.Expired {
		for expiryOf(s.client.Peek(s.ctx, id)) == nil {
			check(s.ctx.Err())
			time.Sleep(20 * time.Millisecond)
		}
	}
}

// expiryOf returns what a call has said of a job that has expired, or nil.
func expiryOf(_ any, err error) *tuttiv1.Expired {
	if failure, ok := errors.AsType[*client.Error](err); ok {
		return failure.Expired
	}
	return nil
}
