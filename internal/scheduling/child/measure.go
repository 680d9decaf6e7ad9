package child

import (
	"slices"

	"tutti/internal/contract/core"
	"tutti/internal/scheduling/planner"
)

// Measure implements core.Measurer.
func (c *Child) Measure(gauge core.Gauge) {
	status, now := c.status(), int64(c.env.Now())
	gauge("jobs", float64(status.Queued), "queued")
	gauge("jobs", float64(status.Held), "promised")
	gauge("jobs", float64(status.Running), "running")
	gauge("nodes_emptied", float64(c.state.Emptied))
	gauge("nodes_emptied_in_vain", float64(c.state.EmptiedInVain))
	if !c.fleet.Settled() {
		return
	}
	nodes := map[string]float64{}
	for i := range c.cluster.Nodes {
		switch n := c.fleet.State(i); {
		case c.cluster.Nodes[i].Removed:
		case n.Drained != "":
			nodes["drained"]++
		case n.Down:
			nodes["down"]++
		case n.Busy:
			nodes["busy"]++
		default:
			nodes["idle"]++
		}
	}
	for _, state := range []string{"idle", "busy", "down", "drained"} {
		gauge("nodes", nodes[state], state)
	}
	gauge("idle_held_nodes", float64(c.planner.IdleForHolds(now)))
	gauge.Flag("in_maintenance", slices.ContainsFunc(c.closed, func(s planner.Span) bool { return s.From <= now && now < s.Until }))
}
