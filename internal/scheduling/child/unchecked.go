package child

import (
	"cmp"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/scheduling/planner"
	"tutti/internal/scheduling/uplink"
)

// Wait implements core.Waiter. A cluster that cannot start has no word from the parent, so its holds'
// lease runs. Dropping one is always safe, and needs no site time.
func (c *Child) Wait(waited time.Duration) {
	c.loaded.waited = waited
	if waited < core.LinkLease {
		return
	}
	const why = "nothing vouched for the cluster's clocks after it had booted"
	for _, row := range c.loaded.holds {
		h := &hold{id: uplink.Attempt{Job: row.Part.Job, Number: row.Attempt}, Hold: planner.Hold{Row: row}}
		if h.released() || row.Restored {
			continue
		}
		c.book.witnessRelease(h, row.Committed, why)
		c.book.witnessRelease(h, row.Tentative, why)
		switch row.Phase {
		case going:
			row.Phase = spent
		case armed: // Its runs end by themselves, for want of go.
			row.Phase, row.Reason = abandoned, cmp.Or(row.Reason, why)
		default:
			row.Phase, row.Tasks, row.Tentative, row.Reason = ended, nil, nil, cmp.Or(row.Reason, why)
		}
		c.book.save(h)
	}
}
