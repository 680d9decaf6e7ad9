package watch

import (
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// A job's nodes start up to 4 s apart, and their fences lie up to two minutes apart. Where no scheduler makes up
// for that, a script would lose its tasks early, or use up its limit on frozen ones. So its watchdog calls
// the others just before either can matter. They then count from its start, and all freeze with the first.

const (
	// limitNotice is how long before its first limit a script tells its other nodes.
	limitNotice = 20 * time.Second
	// timingPause is the first pause before a call that some node missed is repeated.
	timingPause = time.Second
)

// timing is how far a script's watchdog has come with those calls.
type timing struct {
	// toldStart is set once all have had a call that was near the limit, and toldFence is the last fence that all have had.
	toldStart bool
	toldFence core.Time
	// next is the earliest time for another call, after so many failures in a row.
	next     core.Time
	failures int
	// heard is set on a node that stands by, once it has had a call.
	heard bool
}

// shareTiming calls a script's other nodes if that is due, and returns when it next is.
func (w *Watchdog) shareTiming() core.Time {
	if !w.state.Ran || w.standsBy() || !HasOtherShares(w.order) || w.state.FrozenAt != 0 || w.settled() {
		return core.Never
	}
	now, t, started, fence := w.now(), &w.timing, core.Time(w.state.Started), w.fence.At
	forStart, forFence := w.startIsDue(), w.fenceIsDue()
	if due := max(t.next, min(forStart, forFence)); now < due {
		return due
	}
	t.next = core.Never
	own := func() *wire.Timing {
		if now < forFence {
			return &wire.Timing{Age: int64(w.now() - started)}
		}
		return &wire.Timing{Age: int64(w.now() - started), Fence: w.until(fence)}
	}
	hear := func(other *wire.Timing, heard core.Time) {
		// A node's answer may have been slow, so only one that is clearly earlier counts.
		if at := heard + core.Time(other.GetFence()); now >= forFence && other.GetFence() > 0 && at < fence.Add(-jobspec.Simultaneous) {
			w.shareFence(at)
		}
	}
	w.kernel.ShareTiming(own, hear, func(all bool) {
		if !all {
			t.next, t.failures = w.now().Add(timingPause<<min(t.failures, 4)), t.failures+1
			return
		}
		t.next, t.failures, t.toldStart = 0, 0, t.toldStart || now >= forStart
		if now >= forFence {
			t.toldFence = fence
		}
	})
	return core.Never
}

// startIsDue returns from when the other nodes need to know of the script's start.
func (w *Watchdog) startIsDue() core.Time {
	started, task := core.Time(w.state.Started), w.order.Task
	if w.timing.toldStart {
		return core.Never
	}
	return started.Add(time.Duration(slices.Min(append(slices.Clip(task.Limits), task.Limit))) - limitNotice)
}

// fenceIsDue does the same for its fence.
func (w *Watchdog) fenceIsDue() core.Time {
	if w.fence.At == w.timing.toldFence {
		return core.Never
	}
	return w.nearFence()
}

// Compare is the other end of such a call, which came at the given time.
func (w *Watchdog) Compare(script *wire.Timing, heard core.Time) *wire.Timing {
	if w.standsBy() {
		w.heed(script, heard)
	}
	return &wire.Timing{Fence: w.until(w.fence.At)}
}

// heed takes a timing. The job's owner could have sent it, so it gains no more than a late start could.
func (w *Watchdog) heed(script *wire.Timing, heard core.Time) {
	if w.state.Ran {
		w.timing.heard = true
		started := min(heard-core.Time(script.Age), core.Time(w.order.Window.Closes))
		w.fence.Overtime = max(w.fence.Overtime, jobspec.HeadStart(core.Time(w.state.Started), started))
	}
	if script.Fence > 0 {
		w.shareFence(heard + core.Time(script.Fence))
	}
}

func (w *Watchdog) shareFence(other core.Time) {
	if w.state.FrozenAt == 0 && !w.settled() {
		w.fence.share(other)
	}
}

// until returns a fence as a timing has it.
func (w *Watchdog) until(fence core.Time) int64 {
	if fence == core.Never {
		return 0
	}
	return int64(max(1, fence-w.now()))
}
