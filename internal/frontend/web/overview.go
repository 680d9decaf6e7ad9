package web

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"time"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/contract/site"
)

const (
	// statusTimeout outlasts a failover. A scheduler that misses it is marked.
	statusTimeout  = 3 * time.Second
	listingTimeout = 10 * time.Second
	// linger is how long an overview waits for calls in progress. One scheduler's
	// silence must not hold up news of the others.
	linger = 300 * time.Millisecond
)

// A scheduler is all that the page is told of the parent or of one cluster.
type scheduler struct {
	name    string
	health  source[health]
	listing source[listing]
}

type health struct {
	*tuttiv1.StatusResponse
	// Offset is site time minus this machine's, give or take half of RoundTrip.
	Offset    float64 `json:"offset"`
	RoundTrip float64 `json:"round_trip"`
}

// schedulers returns the parent and the clusters, which a site may gain at any time, and lose in a restore.
func (s *Server) schedulers() []*scheduler {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := s.client
	names := append([]string{site.ParentName}, c.ClusterNames()...)
	for i, each := range s.known {
		if i >= len(names) || names[i] != each.name {
			s.known = slices.Clone(s.known[:i])
			break
		}
	}
	for _, name := range names[len(s.known):] {
		each := &scheduler{name: name}
		each.health.timeout, each.listing.timeout = statusTimeout, listingTimeout
		each.health.call = func(ctx context.Context) (health, time.Duration, error) { return fetchHealth(ctx, c, name) }
		each.listing.call = func(ctx context.Context) (listing, time.Duration, error) { return fetchListing(ctx, c, name) }
		s.known = append(s.known, each)
	}
	return s.known
}

func fetchHealth(ctx context.Context, c *client.Client, name string) (health, time.Duration, error) {
	sent := time.Now()
	status, err := c.Status(ctx, name)
	took := time.Since(sent)
	midway := float64(sent.Add(took/2).UnixMicro()) / 1e6
	return health{status, status.GetNow() - midway, took.Seconds()}, shortestRest, err
}

type schedulerJSON struct {
	Name    string    `json:"name"`
	Health  health    `json:"health"`
	Heard   freshness `json:"heard"`
	Listing freshness `json:"listing"`
	Upkeep  upkeep    `json:"upkeep"`
}

// serveOverview is the page's heartbeat, and all that makes the sources refresh.
func (s *Server) serveOverview(w http.ResponseWriter, _ *http.Request) {
	var calls []<-chan struct{}
	known := s.schedulers()
	for _, each := range known {
		calls = append(calls, each.health.refresh(s.ctx), each.listing.refresh(s.ctx))
	}
	ctx, cancel := context.WithTimeout(s.ctx, linger)
	defer cancel()
	for _, done := range calls {
		if done != nil {
			select {
			case <-done:
			case <-ctx.Done():
			}
		}
	}
	schedulers := make([]schedulerJSON, len(known))
	for i, each := range known {
		status, heard := each.health.read()
		jobs, listed := each.listing.read()
		schedulers[i] = schedulerJSON{each.name, status, heard, listed, jobs.upkeep}
	}
	reply(w, map[string]any{"user": s.client.User(), "now": float64(time.Now().UnixMicro()) / 1e6, "schedulers": schedulers})
}

func reply(w http.ResponseWriter, value any) {
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(value) // it fails only if the browser has gone
}
