package child

import (
	"math"
	"slices"

	"tutti/internal/contract/core"
)

// Measure implements core.Measurer.
func (c *Child) Measure(gauge core.Gauge) {
	status, now := c.status(), int64(c.env.Now())
	gauge("jobs", float64(status.Queued), "queued")
	gauge("jobs", float64(status.Held), "promised")
	gauge("jobs", float64(status.Running), "running")
	if !c.fleet.Settled() {
		return
	}
	nodes := map[string]float64{}
	for i := range c.cluster.Nodes {
		switch n := c.fleet.State(i); {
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
	gauge("idle_held_nodes", float64(c.idleForHolds(now)))
	gauge.Flag("in_maintenance", slices.ContainsFunc(c.closed, func(s span) bool { return s.from <= now && now < s.until }))
}

// idleForHolds counts the nodes that are idle now, and that a hold will need before
// the runs that it waits for have left it enough others.
func (c *Child) idleForHolds(now int64) (idle int32) {
	lastStart := int64(math.MinInt64)
	for _, h := range c.booked {
		lastStart = max(lastStart, h.spans[0].from)
	}
	until := max(now, lastStart) + 1
	left := c.padded.Free(now, until, nil)
	for lot, free := range c.running.Free(now, until, nil) {
		idle += max(0, free) - max(0, left[lot])
	}
	return idle
}
