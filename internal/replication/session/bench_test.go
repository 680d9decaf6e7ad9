package session

import (
	"strings"
	"testing"
	"time"

	"tutti/internal/contract/core"
)

// BenchmarkIdleSecond times one second of heartbeats between a leader and the most
// agents that have no relays: both ends, and the test's network.
func BenchmarkIdleSecond(b *testing.B) {
	const agents = 1000
	n := newNetwork(b, strings.Replace(testSite, "a[1-2]", "a[1-1000]", 1), 1)
	leader := n.start(replica(childPeer, 1), 1)
	for i := range agents {
		n.start(core.Addr{Peer: core.Peer{Group: 1, Agent: i + 1}}, 0)
	}
	n.run(time.Second)
	segments := 0
	for b.Loop() {
		n.sent = n.sent[:0]
		n.run(time.Second)
		segments += len(n.sent)
	}
	if leader.opens != agents || leader.closes != 0 {
		b.Fatalf("%d sessions opened, and %d ended", leader.opens, leader.closes)
	}
	b.ReportMetric(float64(segments)/float64(b.N), "segments/op")
}
