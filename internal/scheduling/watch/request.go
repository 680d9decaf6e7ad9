package watch

import (
	"cmp"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
)

// A Request is all that an agent has asked of a watchdog since its start.
type Request struct {
	Lease  int64
	Kill   wire.Outcome
	AtOnce bool
	Fence  agent.Fence
	Short  agent.ShortGrant
}

// Renewing returns the request that passes a renewal on.
func Renewing(renewal *wire.Renewal) Request {
	return Request{Fence: agent.Granted(renewal), Short: agent.ShortGranted(renewal)}
}

// With returns what two requests ask between them.
func (r Request) With(more Request) Request {
	if r.Kill == EndedBySlurm && more.Kill == wire.Outcome_OUTCOME_NODE_FAILURE {
		r.Kill = more.Kill // It cuts the grace short, and leaves a verdict that the watchdog has already.
	}
	return Request{max(r.Lease, more.Lease), cmp.Or(r.Kill, more.Kill), r.AtOnce || more.AtOnce, r.Fence.With(more.Fence), r.Short.With(more.Short)}
}

// Grant carries out a request, which need not be news.
func (w *Watchdog) Grant(next Request) {
	if next.AtOnce {
		w.fence.At, w.killAt = min(w.fence.At, w.now()), w.now()
	}
	if next.Kill != wire.Outcome_OUTCOME_UNSPECIFIED && !w.hasExited() {
		w.state.Killed = w.state.Killed || !w.settled()
		w.stop(next.Kill, w.now(), "")
	}
	if next.Kill == wire.Outcome_OUTCOME_NODE_FAILURE {
		w.killAt = min(w.killAt, w.now().Add(core.KillGrace))
	}
	w.enforce() // A lease that has run out stays so.
	w.renew(next.Fence, next.Short)
	if next.Lease > w.state.Lease && !w.settled() {
		w.state.Lease = next.Lease
		w.kernel.Publish()
	}
}
