package watchdog

import (
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
)

// refreeze is how often frozen processes are stopped again, in case any has been sent SIGCONT.
const refreeze = 500 * time.Millisecond

const freezeNoticed = "a shell of it got no CPU in time to be frozen unawares"

// A fence is the deadline at which a script is frozen, unless its scheduler has put it off.
type fence struct {
	agent.Fence
	// granted is the scheduler's. At is earlier if another node of the job has a fence just before that.
	granted core.Time
	// thawed is when the script last went on, and checkAt when its processes are next stopped.
	thawed, checkAt core.Time
	// reprieved is when it was last put off from near by.
	reprieved core.Time
}

func firstFence(order *wire.StartShare) fence {
	first := agent.FirstFence(order)
	return fence{Fence: first, granted: first.At}
}

// extend takes all that the scheduler has granted, which need not be news.
func (f *fence) extend(grant agent.Fence) {
	f.Overtime = max(f.Overtime, grant.Overtime)
	if grant.At > f.granted {
		f.granted, f.At = grant.At, grant.At
	}
}

// share takes another node's fence, if one outage could have left both.
func (f *fence) share(other core.Time) {
	if other >= f.granted.Add(-agent.OldestRenewal) {
		f.At = min(f.At, other)
	}
}

// freezeIfDue counts the script as frozen from its fence on. If the watchdog is late, as after
// a pause, the script has not been running either.
func (w *watchdog) freezeIfDue() {
	if w.state.FrozenAt == 0 && w.child != nil && w.verdict == wire.Outcome_OUTCOME_UNSPECIFIED && Now() >= w.fence.At {
		w.state.FrozenAt, w.fence.checkAt = int64(w.fence.At), 0
		w.keepFrozen()
		w.recorder.publish(w.report)
	}
}

// keepFrozen stops a frozen script's processes, and returns when the fence next needs a look.
func (w *watchdog) keepFrozen() core.Time {
	if w.state.FrozenAt == 0 {
		return w.fence.At
	}
	if now := Now(); now >= w.fence.checkAt {
		w.fence.checkAt = now.Add(killRetry)
		if w.tree.freeze() {
			w.fence.checkAt = now.Add(refreeze)
		}
		if w.tree.noticed {
			w.hurry(freezeNoticed)
		}
	}
	return w.fence.checkAt
}

// renew puts the fence off, and thaws the script if that is now ahead of it.
func (w *watchdog) renew(granted agent.Fence) {
	if w.verdict != wire.Outcome_OUTCOME_UNSPECIFIED {
		if w.state.FrozenAt == 0 && Now() < min(w.killAt, w.fence.At) {
			w.fence.extend(granted) // Its grace goes on.
		}
		return
	}
	if now := Now(); granted.At > w.fence.granted && now >= w.nearFence() {
		w.fence.reprieved = now
	}
	w.fence.extend(granted)
	if now := Now(); w.state.FrozenAt != 0 && now < w.fence.At {
		w.tree.thaw()
		agent.Unfreeze(w.state, now)
		w.fence.thawed = now
		w.recorder.publish(w.report)
	}
}
