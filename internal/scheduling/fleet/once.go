package fleet

import (
	"slices"

	"tutti/internal/contract/core"
)

// Giving a run up serves its next attempt, and one that may not be requeued has none. So no silence ends it
// while it could still come to its own end. Its machine freezes it at the fence, and its return thaws it.

// noteCutOff comes before the review of a run's silent shares.
func (f *Fleet) noteCutOff(r *Run) {
	was := r.cutOff
	r.cutOff = r.row.Task.NoRequeue && r.lastEnd == 0 && !slices.ContainsFunc(r.shares, func(s *share) bool { return s.agent.state == present })
	if was && !r.cutOff {
		r.reached = f.env.Now()
	}
}

// leftAloneUntil returns for how long such a run waits for a silent share.
func (f *Fleet) leftAloneUntil(s *share) core.Time {
	r, stopped, ended := s.run, f.surelyStopped(s), f.surelyEnded(s)
	switch {
	case stopped == ended:
		return ended // It is not frozen, so late word tells how it ended.
	case r.cutOff:
		return core.Never // It keeps no node that another job could use.
	case r.Status.Started == 0:
		return stopped
	}
	// Its other nodes go back at its limit. Machines that were cut off together do not all return at once.
	return max(ended, r.reached.Add(f.nodeTimeout))
}
