package bridge

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"tutti/internal/contract/coretest"
	"tutti/internal/contract/site"
)

// largeScan has 10,000 busy nodes and 3,000 pending jobs, of which backfill has planned 500.
func largeScan() *Scan {
	const nodes, size = 10_000, 20
	random := rand.New(rand.NewPCG(1, 1))
	s := &Scan{Settings: Settings{LeadTime: 75 * time.Second, ByArrival: true}, Classes: []site.Class{{Count: nodes}}}
	var waiting []Job
	for first := int32(0); first < nodes; first += size {
		var own []int32
		for n := first; n < first+size; n++ {
			s.Nodes, own = append(s.Nodes, Node{Name: fmt.Sprint("n", n)}), append(own, n)
		}
		end := float64(1 + random.IntN(86400))
		s.Jobs, waiting = append(s.Jobs, running(uint64(first), end, own...)), append(waiting, pending(uint64(nodes+first), size, 7200, end, own...))
	}
	for id := range uint64(2500) {
		waiting = append(waiting, pending(2*nodes+id, size, 7200, 0))
	}
	s.Jobs = append(s.Jobs, waiting...)
	return s
}

// BenchmarkView times what follows each scan, off the loop.
func BenchmarkView(b *testing.B) {
	for s := largeScan(); b.Loop(); {
		newView(s, "a", zero, learned{})
	}
}

// BenchmarkLook times one quote, on the loop.
func BenchmarkLook(b *testing.B) {
	bridge := New(coretest.NewEnv(zero), &site.Site{}, 1, nil)
	bridge.view = newView(largeScan(), "a", zero, learned{})
	for part := partOf(1000, 64); b.Loop(); {
		bridge.line.lookAtRank(part)
	}
}
