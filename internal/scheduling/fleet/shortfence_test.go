package fleet

import (
	"slices"
	"testing"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
)

type quietNeighbours struct{}

func (quietNeighbours) Tell(int, *wire.Vouch)    {}
func (quietNeighbours) LastHeartbeat() core.Time { return 0 }

func TestAnAgentFromBeforeItsClusterGrewKeepsItsArbiters(t *testing.T) {
	t.Parallel()
	w := newWorld(t, newCluster(10, 1, 1))
	h, script := w.hosts[0], withActors(w)[0]
	w.cut(h)
	h.agent = agent.New(h.env, w.cluster, h.number, script)
	h.agent.UseArbiters(quietNeighbours{}, newCluster(4, 1, 1), h.number)
	w.connect(h)
	w.pass(moment)
	plot{limit: time.Hour}.begin(w, []*actor{script})
	if got := script.order.GetShortFence().GetArbiters(); !slices.Equal(got, []int32{3, 2, 4}) {
		t.Errorf("its arbiters are %v, and it has a way only to 2, 3 and 4", got)
	}
}
