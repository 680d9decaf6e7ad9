package watch

import (
	"cmp"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
	"tutti/internal/scheduling/jobspec"
)

// A watchdog that is out of touch cannot tell how much of its limit the job has had. The doubt goes to the job:
//  1. Until a node that stands by hears from the script's, it allows for as late a start as there can have been.
//  2. Near its fence, the script may be frozen with time in hand. So the node goes on until it freezes too.
//  3. A script that cannot reach its nodes near its fence may have waited for frozen tasks. So it is cut short, and has not timed out.

const (
	// overtimePatience is how long after a renewal the job's other agents may take to tell of their freezes.
	overtimePatience = 5 * time.Second
	// SoonestWarning gives a script whose warning is due from the start time to set its trap.
	SoonestWarning = 2 * time.Second
)

// cutoff returns when the share must be stopped as things stand, and why.
func (w *Watchdog) cutoff() (core.Time, wire.Outcome) {
	closes, granted := core.Time(w.order.Window.Closes), w.fence.Fence
	started := closes
	if w.state.Ran {
		started = core.Time(w.state.Started)
	}
	if w.standsBy() && !w.timing.heard {
		granted.Overtime = max(granted.Overtime, min(closes.Sub(started), core.StartDeadline))
	}
	at, outcome := agent.Cutoff(w.order, started, w.state, granted)
	switch {
	case outcome == wire.Outcome_OUTCOME_KILLED_ALONE, at == core.Never:
	case !w.standsBy():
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

// limit returns when the script's time is up.
func (w *Watchdog) limit() core.Time {
	return agent.Limit(w.order, core.Time(w.state.Started), w.state, w.fence.Fence)
}

// moveDeadline keeps the kernel's just past the limit. Past the fence, time no longer counts.
func (w *Watchdog) moveDeadline() {
	at := core.Never
	if limit := w.limit(); w.state.Ran && limit < w.fence.due() {
		at = limit.Add(jobspec.Simultaneous) + 1
	}
	w.kernel.SetDeadline(at)
}

// Prolong takes a longer limit. The script gets another warning, if that leaves time for one.
func (w *Watchdog) Prolong(limit int64) {
	if w.enforce(); w.settled() {
		return // A limit that has run out stays so.
	}
	w.state.Limit = limit
	w.kernel.Publish()
	if warning := warningOf(w.order.Task); warning != nil && w.now() < WarningDue(warning, core.Time(w.state.Started), w.limit()) {
		w.warning = warning
	}
}

func warningOf(task *wire.Task) *tuttiv1.Warning {
	return cmp.Or(task.GetWarning(), task.GetScript().GetWarning())
}

// warn sends the warning of the limit if that is due, and returns when it next is.
func (w *Watchdog) warn() core.Time {
	waits := w.order.Task.Waits && !w.state.Begun
	if !w.state.Ran || w.state.FrozenAt != 0 || w.warning == nil || waits {
		return core.Never
	}
	if due := WarningDue(w.warning, core.Time(max(w.state.Started, w.state.BegunAt)), w.limit()); w.now() < due {
		return due
	}
	w.kernel.Warn(w.warning.Signal)
	w.warning = nil
	return core.Never
}

// WarningDue returns when to warn a script with this start and limit.
func WarningDue(warning *tuttiv1.Warning, started, limit core.Time) core.Time {
	return max(limit.Add(-core.DurationOf(warning.Before)), started.Add(min(SoonestWarning, limit.Sub(started)/2)))
}
