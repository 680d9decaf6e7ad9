package watch

import (
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
)

// This file has what an agent makes of a watchdog that has stalled or died.

// StalledFor is how long a watchdog must have done nothing to count as held up.
const StalledFor = 3 * time.Second

// StallsAt returns when a watchdog is said to have stalled, with no sign of life after the given one. That is soon only for a script's own.
func StallsAt(order *wire.StartShare, sign core.Time) core.Time {
	if StandsBy(order) {
		return sign.Add(StalledFor)
	}
	return sign.Add(agent.StallTold)
}

// SetEnd gives an end to a script whose watchdog recorded none.
func SetEnd(state *wire.ShareState, at core.Time) {
	state.Ended = max(state.Started, state.Stopped, int64(at))
	agent.Unfreeze(state, core.Time(state.Ended))
}

// Reboot moves a state that was saved in an earlier boot onto the present clock. Its times mean nothing now, but a
// run is charged by its length. LastSign is its watchdog's last sign of life, on the old clock.
func Reboot(state *wire.ShareState, lastSign, now core.Time) {
	if state.Phase != wire.ShareState_PHASE_ENDED {
		SetEnd(state, lastSign)
	}
	var length int64
	if state.Ran {
		length = state.Ended - state.Started
	}
	if state.Stopped != 0 {
		state.Stopped += int64(now) - state.Ended
	}
	shift := int64(now) - length - state.Started
	state.BegunAt, state.ReadyAt = state.BegunAt+shift, state.ReadyAt+shift
	state.Started, state.Ended, state.Rebooted = int64(now)-length, int64(now), true
}

// Infer ends a share whose watchdog went without a word, once it has been given a time for that and nothing of it is left.
// Its script may have missed the watchdog at any time since died. That is a failure of its node, unless it came in the grace.
func Infer(state *wire.ShareState, died core.Time) {
	state.Phase, state.Inferred = wire.ShareState_PHASE_ENDED, true
	if !state.Ran || state.Stopped == 0 {
		state.Outcome, state.Detail = wire.Outcome_OUTCOME_NODE_FAILURE, "the script's watchdog was killed, or its machine restarted"
		state.Stopped, state.Killed = min(max(int64(died), state.Started), state.Ended), false
	}
}
