package child

import (
	"maps"
	"slices"

	"tutti/internal/scheduling/planner"
	"tutti/internal/scheduling/uplink"
)

// A job lingers while a stage-in that it has given up, may be running, or an epilog is awaited. It keeps its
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

// holdLingers is the fleet's Lingers for a hold. The parent hears apart of the epilogs of its own workflows.
func (c *Child) holdLingers(h *hold) bool {
	return c.fleet.StagesAstray(h.id.Job) || planner.IsGuest(h.Row.Part) && c.fleet.Lingers(h.id.Job)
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
		if holds := l.holds[id]; holds != nil {
			delete(l.holds, id)
			delete(l.jobs, id)
			for _, attempt := range holds {
				if h := c.book.holds[attempt]; h != nil {
					if c.noteLingering(h); !h.lingers {
						c.book.report(h)
					}
				}
			}
			continue
		}
		if !l.jobs[id] || c.lingers(id) {
			continue
		}
		delete(l.jobs, id)
		if j := c.jobs.get(id); j != nil && j.row.Lingers {
			c.archive(j)
		} else {
			c.planner.Replan()
		}
	}
}

// noteLingering follows the end of a hold.
func (c *Child) noteLingering(h *hold) {
	unheard := c.epilogsUnheard()
	if h.lingers = unheard || c.holdLingers(h); h.lingers {
		c.lingering.jobs[h.id.Job], c.lingering.unsettled = true, c.lingering.unsettled || unheard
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
