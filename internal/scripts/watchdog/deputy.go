package watchdog

import (
	"syscall"

	"tutti/internal/contract/core"
	"tutti/internal/scheduling/agent"
	"tutti/internal/scripts/lineage"
)

// freezeInItsStead has the agent stop a script whose watchdog has stalled past the fence. When that wakes, it finds
// the fence passed too, and so kills or thaws them.
func (w *handle) freezeInItsStead() {
	w.mu.Lock()
	asked := w.request
	w.mu.Unlock()
	if passed := asked.AtOnce || asked.Fence.At != 0 && Now() >= asked.Fence.At || w.passedShortFence(asked.Short); !passed {
		return
	}
	report := w.read()
	if watchdog, err := statOf(int(report.Pid)); err != nil || watchdog.start != report.PidStart {
		return
	}
	group := cgroup(w.spec.Cgroup)
	if w.hasStalled() {
		group.freeze()
	}
	below, _ := lineage.Below(int(report.Pid)) // The next look may find more.
	for _, pid := range below {
		if p, err := statOf(pid); err == nil && !group.has(pid) && w.hasStalled() {
			p.signal(syscall.SIGSTOP)
		}
	}
}

func (w *handle) hasStalled() bool {
	sign := w.lastSign()
	return sign != 0 && Now().Sub(sign) > heartbeatEvery
}

// passedShortFence errs on the late side. A watchdog that did not find the fence passed too would never thaw the script.
func (w *handle) passedShortFence(asked agent.ShortGrant) bool {
	terms := w.spec.Order.GetShortFence()
	if terms == nil || Now() < max(asked.Renewed, asked.Vouched, w.lastSign().Add(heartbeatEvery)+core.Time(terms.Span)) {
		return false
	}
	return agent.IsOn(max(terms.Turn, w.read().GetState().GetTurn()))
}
