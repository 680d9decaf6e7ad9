package watchdog

import (
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
)

// A watchdog that is out of touch cannot tell how much of its limit the job has had. The doubt goes to the job:
//  1. Until a node that stands by hears from the script's, it allows for as late a start as there can have been.
//  2. Near its fence, the script may be frozen with time in hand. So the node goes on until it freezes too.
//  3. A script that cannot reach its nodes near its fence may have waited for frozen tasks. So it is cut short, and has not timed out.

// overtimePatience is how long after a renewal the job's other agents may take to tell of their freezes.
const overtimePatience = 5 * time.Second

// cutoff returns when the share must be stopped as things stand, and why.
func (w *watchdog) cutoff() (core.Time, wire.Outcome) {
	closes, granted := core.Time(w.order.Window.Closes), w.fence.Fence
	started := closes
	if w.state.Ran {
		started = core.Time(w.state.Started)
	}
	if standsBy(w.order) && !w.timing.heard {
		granted.Overtime = max(granted.Overtime, min(closes.Sub(started), core.StartDeadline))
	}
	at, outcome := agent.Cutoff(w.order, started, w.state, granted)
	switch {
	case outcome == wire.Outcome_OUTCOME_KILLED_ALONE, at == core.Never:
	case !standsBy(w.order):
		if w.timing.failures > 0 && at >= w.fenceIsDue() {
			outcome = wire.Outcome_OUTCOME_NODE_FAILURE
		}
	case at >= w.nearFence():
		at = max(at, w.fence.At+1)
	default:
		at = max(at, min(w.fence.reprieved.Add(overtimePatience), at.Add(agent.OldestRenewal)))
	}
	return at, outcome
}

// nearFence returns from when another of the job's nodes may be frozen. Their first fences are all one.
func (w *watchdog) nearFence() core.Time {
	if w.fence.granted == agent.FirstFence(w.order).At {
		return core.Never
	}
	return w.fence.granted.Add(-agent.OldestRenewal)
}
