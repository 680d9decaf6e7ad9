package fleet

import (
	"fmt"
	"testing"
	"time"

	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
)

// A gated share has made its launch ready, and never starts.
type gated struct {
	stubborn
	roster *wire.Roster
}

func (g *gated) Start(order *wire.StartShare) {
	state := &wire.ShareState{Share: order.Share, Phase: wire.ShareState_PHASE_WAITING}
	if g.share = order.Share; order.Task.Script == nil {
		state.Endpoint = &wire.Endpoint{Address: fmt.Sprint(order.Share)}
	}
	g.news = append(g.news, state)
}

func (g *gated) Introduce(roster *wire.Roster) { g.roster = roster }

func TestAScriptHasItsRosterBeforeItsStartAndAnotherAfterASwapOnTheSameNode(t *testing.T) {
	w, shares := newWorld(t, newCluster(2, 1, 1)), []*gated{{}, {}}
	for i, h := range w.hosts {
		w.cut(h)
		h.agent = agent.New(h.env, w.cluster, h.number, shares[i])
		w.connect(h)
	}
	w.pass(time.Second)
	w.arm(tenSeconds, 2)
	w.letGo()
	lead, other := shares[0], shares[1]
	for swaps := range uint32(2) {
		w.pass(500 * time.Millisecond)
		if got := lead.roster; len(got.GetEndpoints()) != 2 || got.Endpoints[1].Address != fmt.Sprint(other.share) || got.Swaps != swaps || w.status(job1).Swaps != swaps {
			t.Fatalf("after %d swaps the roster is %v, and the run %v", swaps, got, w.status(job1))
		}
		w.onHost(w.hosts[1], func() {
			other.news = []*wire.ShareState{{Share: other.share, Phase: wire.ShareState_PHASE_ENDED, Outcome: wire.Outcome_OUTCOME_NOT_STARTED}}
		})
	}
}
