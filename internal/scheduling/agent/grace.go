package agent

import (
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// windDown stops a running share without a script. It uses all of a grace that it has asked for, and otherwise none.
func (a *Agent) windDown(s *share, at core.Time, outcome wire.Outcome) {
	s.state.Outcome = outcome
	if s.killAt = KillTime(s.order, s.state, s.fence, at); s.order.Task.GetGrace() == 0 || s.graceEnds() <= at {
		a.end(s, at, outcome)
		return
	}
	s.state.Stopped = int64(at)
	a.witness(s, wire.Witness_KIND_RUN_TOLD, at)
	a.awaitEnd(s)
	a.mention(s)
}

func (s *share) graceEnds() core.Time { return min(s.killAt, s.fenceAt()) }

// prolong lengthens a share's limit. That of a script is acknowledged only when its watchdog says that it has it.
func (a *Agent) prolong(order *wire.ProlongShare) {
	switch s := a.shares[order.Share]; {
	case s == nil || s.order == nil || s.state.Phase == wire.ShareState_PHASE_ENDED || s.state.Stopped != 0 || order.Limit <= s.state.Limit:
	case s.scripted:
		a.scripts.Prolong(order)
	default:
		if s.state.Limit = order.Limit; s.state.Ran {
			a.awaitEnd(s)
		}
		a.mention(s)
	}
}
