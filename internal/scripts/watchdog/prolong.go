package watchdog

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
)

// limitFile is written by the agent, with the latest limit.
const limitFile = "limit"

// Prolong leaves a longer limit for the script's watchdog.
func (s *Scripts) Prolong(order *wire.ProlongShare) {
	s.handles[order.Share].leave(limitFile, order, &wire.ToAgent{Body: &wire.ToAgent_Prolong{Prolong: order}})
}

// followLimit looks for one whenever it is asked to. It has a goroutine of its own, since a slow disk must not delay a kill.
func (w *watchdog) followLimit(asked <-chan struct{}) {
	var had int64
	for range asked {
		if limit := w.findLimit(); limit > had {
			had = limit
			w.events <- func() { w.prolong(limit) }
		}
	}
}

// findLimit returns the longest that the agent has left, or zero.
func (w *watchdog) findLimit() int64 {
	left := &wire.ProlongShare{}
	_ = w.folder.read(limitFile, left) // There is seldom one.
	for _, order := range w.memory.orders() {
		left.Limit = max(left.Limit, order.GetProlong().GetLimit())
	}
	return left.Limit
}

// latestLimit returns when the script's time is up, with any that it was given while the watchdog could not hear.
func (w *watchdog) latestLimit() core.Time {
	state := proto.CloneOf(w.state)
	state.Limit = max(state.Limit, w.findLimit())
	return agent.Limit(w.order, core.Time(state.Started), state, w.fence.Fence)
}

// prolong gives the script another warning, if the new limit leaves time for that.
func (w *watchdog) prolong(limit int64) {
	if w.enforce(); w.verdict != wire.Outcome_OUTCOME_UNSPECIFIED {
		return // A limit that has run out stays so.
	}
	w.state.Limit = limit
	w.recorder.publish(w.report)
	started, warning := core.Time(w.state.Started), cmp.Or(w.order.Task.Warning, w.order.Task.Script.GetWarning())
	if warning != nil && Now() < WarningDue(warning, started, agent.Limit(w.order, started, w.state, w.fence.Fence)) {
		w.signaller.warning = warning
	}
}

// hurry leaves a script that is lost no more than the usual grace, whatever it had been given.
func (w *watchdog) hurry(detail string) {
	w.stop(wire.Outcome_OUTCOME_NODE_FAILURE, Now(), detail)
	w.killAt = min(w.killAt, Now().Add(core.KillGrace))
}
