package bench

import (
	"bufio"
	"context"
	"regexp"
	"strconv"
	"sync"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/endpoint"
	"tutti/internal/server/launch"
	"tutti/internal/upkeep/admin"
)

var (
	batchBucket = regexp.MustCompile(`^tutti_batch_seconds_bucket\{.*le="([^"]+)".*\} (\S+)$`)
	raftTerm    = regexp.MustCompile(`^tutti_raft_term\{.*\} (\S+)$`)
)

// gauges are what the replicas have reported of themselves.
type gauges struct {
	mu sync.Mutex
	// over counts each replica's batches that took longer than the bound before each bound.
	over  map[core.Addr]map[float64]float64
	terms map[int]int
}

// readGauges leaves out a replica that does not answer.
func readGauges(ctx context.Context, s *launch.Site) *gauges {
	ctx, cancel := context.WithTimeout(ctx, queryWait)
	defer cancel()
	g := &gauges{over: map[core.Addr]map[float64]float64{}, terms: map[int]int{}}
	var all sync.WaitGroup
	for _, addr := range s.Addrs() {
		if addr.Agent == 0 {
			all.Go(func() { g.read(ctx, admin.Caller{Credential: s.Admin}, addr) })
		}
	}
	all.Wait()
	return g
}

func (g *gauges) read(ctx context.Context, caller admin.Caller, addr core.Addr) {
	body, err := caller.Do(ctx, addr, endpoint.MetricsPath, nil)
	if err != nil {
		return
	}
	defer body.Close()
	number := func(text string) float64 {
		n, _ := strconv.ParseFloat(text, 64) // Prometheus wrote it.
		return n
	}
	buckets, below, term := map[float64]float64{}, 0.0, 0
	for lines := bufio.NewScanner(body); lines.Scan(); {
		if m := batchBucket.FindStringSubmatch(lines.Text()); m != nil {
			buckets[number(m[1])], below = number(m[2])-below, number(m[2])
		} else if m := raftTerm.FindStringSubmatch(lines.Text()); m != nil {
			term = int(number(m[1]))
		}
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.over[addr], g.terms[addr.Group] = buckets, max(g.terms[addr.Group], term)
}

// since returns the bound of the longest batch, in seconds, and the elections that have come after an earlier reading.
func (g *gauges) since(earlier *gauges) (longest float64, elections int) {
	for addr, buckets := range g.over { //nolint:gocritic // a maximum
		for bound, count := range buckets { //nolint:gocritic // the same
			if count > earlier.over[addr][bound] {
				longest = max(longest, bound)
			}
		}
	}
	for group, term := range g.terms { //nolint:gocritic // a sum
		elections += max(0, term-earlier.terms[group])
	}
	return longest, elections
}

// peakMemory returns the most that any replica had resident until stop was closed.
func peakMemory(s *launch.Site, stop <-chan struct{}) (bytes int64) {
	for {
		for _, u := range s.Usage() {
			if u.Addr.Agent == 0 {
				bytes = max(bytes, u.Memory)
			}
		}
		select {
		case <-stop:
			return bytes
		case <-time.After(200 * time.Millisecond):
		}
	}
}
