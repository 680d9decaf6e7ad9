package gateway

import (
	"encoding/json"
	"net/http"

	"tutti/internal/contract/pki"
	"tutti/internal/contract/wire"
)

// FollowPlacements gives the gateway the latest placement of a group that its replica has heard of, or nil if the site
// file's is that. It must be called before the gateway serves.
func (g *Gateway) FollowPlacements(placed func(group int) *wire.Placement) { g.placed = placed }

// scheduler returns a group's entry in the directory, with the replicas where they now are. It lists no more of them
// than the site file does: a restart goes by that, and a new one has no vote until the file has it.
func (g *Gateway) scheduler(group int) pki.Scheduler {
	s := g.credential.Schedulers[group]
	if g.placed != nil {
		if p := g.placed(group); len(p.GetAddresses()) == len(s.Addresses) {
			s.Placement, s.Addresses = p.GetNumber(), p.GetAddresses()
		}
	}
	return s
}

// addressOf takes one of the gateway's own group, from 1.
func (g *Gateway) addressOf(replica int) string {
	return g.scheduler(g.credential.Addr.Group).Addresses[replica-1]
}

// serveDirectory tells a client of clusters and addresses that are newer than its credential.
func (g *Gateway) serveDirectory(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Content-Type", "application/json")
	directory := g.credential.Directory
	directory.Schedulers = nil
	for group := range g.credential.Schedulers {
		directory.Schedulers = append(directory.Schedulers, g.scheduler(group))
	}
	_ = json.NewEncoder(w).Encode(directory) // It fails only if the client has gone.
}

// serveRevokedReplicas tells a client which certificates it must no longer take for a scheduler's.
func (g *Gateway) serveRevokedReplicas(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Content-Type", "application/json")
	_, _ = w.Write(g.credential.Revoked.EncodeReplicas())
}
