package watch

import (
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
)

// refreeze is how often frozen processes are stopped again, in case any has been sent SIGCONT.
const refreeze = 500 * time.Millisecond

const freezeSpoiled = "it could not be kept frozen: a shell of it saw its command stop, or something kept sending it SIGCONT"

// A fence is the deadline at which a script is frozen, unless its scheduler has put it off.
type fence struct {
	agent.Fence
	short agent.ShortFence
	// granted is the scheduler's. At is earlier if another node of the job has a fence just before that.
	granted core.Time
	// thawed is when the script last went on, and checkAt when its processes are next stopped.
	thawed, checkAt core.Time
	// reprieved is when it was last put off from near by.
	reprieved core.Time
}

func firstFence(order *wire.StartShare) fence {
	first := agent.FirstFence(order)
	return fence{Fence: first, granted: first.At, short: agent.FirstShortFence(order)}
}

// due returns when the script is frozen, as things stand.
func (f *fence) due() core.Time { return min(f.At, f.short.At) }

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

// nearFence returns from when another of the job's nodes may be frozen. Their first fences are all one.
func (w *Watchdog) nearFence() core.Time {
	if w.fence.granted == agent.FirstFence(w.order).At {
		return core.Never
	}
	return w.fence.granted.Add(-agent.OldestRenewal)
}

// freezeIfDue counts the script as frozen from its fence on. If the watchdog is late, as after
// a pause, the script has not been running either.
func (w *Watchdog) freezeIfDue() {
	if w.state.FrozenAt == 0 && w.spawned && !w.settled() && w.now() >= w.fence.due() {
		w.state.FrozenAt, w.fence.checkAt = int64(w.fence.due()), 0
		w.keepFrozen()
		w.kernel.Publish()
	}
}

// keepFrozen stops a frozen script's processes, and returns when the fence next needs a look.
func (w *Watchdog) keepFrozen() core.Time {
	if w.state.FrozenAt == 0 {
		return w.fence.due()
	}
	if now := w.now(); now >= w.fence.checkAt {
		all, spoiled := w.kernel.Freeze()
		if w.fence.checkAt = now.Add(KillRetry); all {
			w.fence.checkAt = now.Add(refreeze)
		}
		if spoiled {
			w.hurry(freezeSpoiled)
		}
	}
	return w.fence.checkAt
}

// renew puts the fence off, and thaws the script if that is now ahead of it.
func (w *Watchdog) renew(granted agent.Fence, short agent.ShortGrant) {
	if w.settled() {
		if w.state.FrozenAt == 0 && w.InGrace() {
			w.extendFence(granted, short) // Its grace goes on.
		}
		return
	}
	if now := w.now(); granted.At > w.fence.granted && now >= w.nearFence() {
		w.fence.reprieved = now
	}
	w.extendFence(granted, short)
	if now := w.now(); w.state.FrozenAt != 0 && now < w.fence.due() {
		w.kernel.Thaw()
		agent.Unfreeze(w.state, now)
		w.fence.thawed = now
		w.kernel.Publish()
	}
}

func (w *Watchdog) extendFence(granted agent.Fence, short agent.ShortGrant) {
	if w.fence.extend(granted); w.fence.short.Take(short, w.now(), w.state) {
		w.kernel.Publish()
	}
}
