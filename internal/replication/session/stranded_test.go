package session

import (
	"testing"
	"time"

	"tutti/internal/contract/core"
)

// distant puts the leader a round trip away. An agent that is no relay has no connection to it
// until a second after it has first tried to send there.
func (tr *tree) distant(roundTrip time.Duration) func(hop) time.Duration {
	connected := map[int]core.Time{}
	return func(h hop) time.Duration {
		if h.from.Agent != 0 && h.to.Agent != 0 {
			return time.Millisecond
		}
		agent := max(h.from.Agent, h.to.Agent)
		if agent == h.from.Agent && connected[agent] == 0 {
			connected[agent] = tr.now.Add(time.Second)
		}
		if at := connected[agent]; !tr.site.Clusters[0].BlockOf(agent).IsRelay(agent) && (at == 0 || tr.now < at) {
			return -1
		}
		return roundTrip / 2
	}
}

func TestABlockDoesWithoutItsRelaysWhileAnswersAreSlow(t *testing.T) {
	const agents, block, relays = 96, 16, 3
	for _, roundTrip := range []time.Duration{2 * time.Millisecond, 500 * time.Millisecond, time.Second} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			tr := newTree(t, agents, "agents_per_relay = 16")
			whole := tr.distant(roundTrip)
			tr.delay = whole
			tr.run(20 * time.Second)
			tr.delay = func(h hop) time.Duration {
				if h.touches(leaderAddr.Agent) && h.touches(1, 2, block) {
					return -1
				}
				return whole(h)
			}
			tr.run(10 * time.Second)
			tr.wantOpen(agents - relays)
			closes := tr.leader.closes
			tr.run(time.Minute)
			tr.delay = whole
			tr.run(20 * time.Second)
			tr.wantOpen(agents)
			if tr.leader.closes != closes {
				t.Errorf("%d more sessions ended", tr.leader.closes-closes)
			}
			tr.hops = nil
			tr.run(5 * time.Second)
			for _, h := range tr.hops {
				if h.touches(leaderAddr.Agent) && h.touches(5) {
					t.Fatal("with its relays back, an agent still talks to a replica")
				}
			}
		})
	}
}
