package session

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
)

// crossing returns how long a small message takes behind 4 MB, between two schedulers on a link of so many bytes a second.
// It is zero if their session ends first.
func crossing(t *testing.T, roundTrip time.Duration, bandwidth float64) time.Duration {
	n, freeAt := newNetwork(t, testSite, 1), map[core.Addr]core.Time{}
	n.route = func(p packet) []time.Duration {
		freeAt[p.from] = max(n.now, freeAt[p.from]).Add(core.DurationOf(float64(proto.Size(p.segment)) / bandwidth))
		return []time.Duration{freeAt[p.from].Sub(n.now) + roundTrip/2}
	}
	parent, child := n.start(replica(parentPeer, 1), 1), n.start(replica(childPeer, 1), 1)
	n.run(5 * time.Second)
	began, closes := n.now, parent.closes
	for range 4000 {
		parent.say(childPeer, note(1, 1, 1000))
	}
	for parent.say(childPeer, note(1, 2, 0)); len(child.received) <= 4000; n.run(10 * time.Millisecond) {
		if parent.closes > closes {
			return 0
		}
	}
	return n.now.Sub(began)
}

// A go has 4 s, and may wait behind scripts or a new leader's queue.
func TestAWideLinkIsFilledHoweverDistantThePeer(t *testing.T) {
	for _, roundTrip := range []time.Duration{time.Millisecond, 150 * time.Millisecond, 260 * time.Millisecond, 400 * time.Millisecond} {
		if took := crossing(t, roundTrip, 100e6); took == 0 || took > 100*time.Millisecond+8*roundTrip {
			t.Errorf("with a round trip of %v, it took %v", roundTrip, took)
		}
	}
}

func TestANarrowLinkKeepsItsSessionHoweverDistantThePeer(t *testing.T) {
	for _, bandwidth := range []float64{50e3, 100e3, 300e3, 1e6, 3e6} {
		for roundTrip := time.Millisecond; roundTrip < 700*time.Millisecond; roundTrip += 70 * time.Millisecond {
			if crossing(t, roundTrip, bandwidth) == 0 {
				t.Errorf("with %g bytes a second and a round trip of %v, the session ended", bandwidth, roundTrip)
			}
		}
	}
}

// narrow has all that the leader sends share a link of so many bytes a second.
func (tr *tree) narrow(bandwidth float64) {
	var freeAt core.Time
	tr.delay = func(h hop) time.Duration {
		if h.from != leaderAddr {
			return time.Millisecond
		}
		freeAt = max(tr.now, freeAt).Add(core.DurationOf(float64(proto.Size(h.envelope)) / bandwidth))
		return freeAt.Sub(tr.now)
	}
}

func TestAgentsKeepTheirSessionsWhileScriptsShareANarrowLink(t *testing.T) {
	const agents, scripts, size = 16, 8, 1 << 20
	for _, settings := range []string{"", "agents_per_relay = 16"} {
		for _, bandwidth := range []float64{600e3, 2.5e6, 12e6} {
			tr := newTree(t, agents, settings)
			tr.narrow(bandwidth)
			for i := range scripts {
				tr.leader.say(agentAt(agents-i).Peer, note(1, 1, size))
			}
			tr.run(core.DurationOf(1.5 * scripts * size / bandwidth))
			arrived := 0
			for i := range scripts {
				arrived += len(tr.nodes[agentAt(agents-i)].received)
			}
			if arrived != scripts || tr.leader.closes > 0 {
				t.Errorf("with %q and %g bytes a second, %d scripts arrived and %d sessions ended", settings, bandwidth, arrived, tr.leader.closes)
			}
		}
	}
}
