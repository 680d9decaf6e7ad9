package explore

import (
	"fmt"
	"slices"

	"tutti/internal/contract/core"
	"tutti/internal/lab/record"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

// unsavedSeeds is a bit of the seed. With it, a leader that is agreeing a start loses its
// followers, and no other link. It goes on talking of a state that will never be saved.
// A kill seldom does that, because the followers get an entry as soon as anyone hears of it.
const unsavedSeeds = 2048

// planUnsaved lays one such fault in wait.
func (r *run) planUnsaved(d dice) {
	step := pick(d, sim.Quote, sim.Hold, sim.Move)
	r.sim.At(pick(d, 0, d.seconds(0, r.trace.Stop/2)), func() {
		r.sim.On(step, func(seen sim.Sighting) {
			r.aimed[step]++
			leader := pick(d, seen.From, seen.To)
			followers := slices.DeleteFunc(r.sim.Pick(leader.Group, trace.AllReplicas), func(a core.Addr) bool { return a == leader })
			r.sim.Sever([]core.Addr{leader}, followers, d.seconds(1, 8))
		})
	})
}

// checkUndecided checks that after one loss, a hold whose decision was never saved lasts no
// longer than a tentative one could. The audit allows it the link's lease.
func checkUndecided(played *record.Record) error {
	for _, h := range played.Holds {
		decides := func(p record.Promise) bool { return p.ID == h.ID && p.Attempt == h.Attempt }
		lingers := h.Released == nil || *h.Released > h.Placed+core.TentativeLife.Seconds()
		if h.Committed != nil && lingers && !slices.ContainsFunc(played.Promises, decides) {
			return fmt.Errorf("%s kept nodes of %s from %.3f, for a decision that was never saved", h.ID, h.Cluster, h.Placed)
		}
	}
	return nil
}
