package child

import (
	"testing"
	"time"

	"tutti/internal/contract/core"
)

func TestABatchReviewsACapForOnlySomeOfItsArrivals(t *testing.T) {
	const arrivals = 200
	r := rigOf(t, crowdedSite+"[policy]\nmax_nodes = 2000\n")
	env := &slowEnv{Env: r.host}
	r.Child = New(env, r.site, 1)
	r.host.Restart(t, r.Child)
	r.Connected(agentPeer)
	r.agent.Connected(core.Peer{Group: 1})
	r.Connected(parent)
	r.until(30)
	env.tick = time.Millisecond
	reviewed := 0
	for i := range uint64(arrivals) {
		id := core.JobID(1, i+1)
		if r.submitJob(id, spec("ann", 1, 600, 600), nil, r.host.Time); r.jobs.get(id).WhyCapped() == "" {
			reviewed++
		}
	}
	env.tick = 0
	if r.until(60); reviewed == 0 || reviewed > 20 || r.occupancy.jobs != arrivals {
		t.Errorf("%d arrivals had a review of their own, and %d run", reviewed, r.occupancy.jobs)
	}
}
