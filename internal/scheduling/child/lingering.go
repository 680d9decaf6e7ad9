package child

import (
	"maps"
	"slices"

	"tutti/internal/scheduling/uplink"
)

// A job lingers while a stage-in that it has given up, or an epilog after its code, may be running. It keeps its
// place and does not start. If it has finished, it stays live, so its dependents and its array's next tasks wait.

// lingering has what waits for that to end, by job.
type lingering struct {
	jobs  map[uint64]bool
	holds map[uint64][]uplink.Attempt
	// unsettled is set if some of them wait only for the agents to report to this leader.
	unsettled bool
}

// lingers has the job looked at again once it no longer does.
func (c *Child) lingers(job uint64) bool {
	unheard := c.epilogsUnheard()
	if !unheard && !c.fleet.Lingers(job) {
		return false
	}
	c.lingering.jobs[job], c.lingering.unsettled = true, c.lingering.unsettled || unheard
	return true
}

func (c *Child) epilogsUnheard() bool { return !c.fleet.Settled() && c.times.anyEpilog() }

// mayLinger is the lobby's MayLinger.
func (c *Child) mayLinger(job uint64) bool {
	p := c.preparer.open[c.jobs.get(job).row.Preparation.GetBerth()]
	return c.epilogsUnheard() || c.fleet.Lingers(job) || p != nil && p.census.Staging > 0
}

func (c *Child) followLingering() {
	l, left := &c.lingering, c.fleet.TakeLeft()
	if l.unsettled && c.fleet.Settled() {
		l.unsettled, left = false, slices.Sorted(maps.Keys(l.jobs))
	}
	for _, id := range left {
		if !l.jobs[id] || c.lingers(id) {
			continue
		}
		for _, attempt := range l.holds[id] {
			if h := c.book.holds[attempt]; h != nil {
				h.lingers = false
				c.book.report(h)
			}
		}
		delete(l.jobs, id)
		delete(l.holds, id)
		if j := c.jobs.get(id); j != nil && j.row.Lingers {
			c.archive(j)
		} else {
			c.planner.Replan()
		}
	}
}

// noteLingering follows the end of a hold.
func (c *Child) noteLingering(h *hold) {
	if h.lingers = c.lingers(h.id.Job); h.lingers {
		c.lingering.holds[h.id.Job] = append(c.lingering.holds[h.id.Job], h.id)
	}
}

func (k *timekeeper) anyEpilog() bool {
	for _, kind := range k.row.Kinds {
		if kind.Epilog != nil {
			return true
		}
	}
	return false
}
