package agent

import (
	"math"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// The terms of a start order, which bind simulated runs and watchdogs alike.

// TooLate is the detail of a share whose window closed before it could start.
const TooLate = "the order to start came too late"

// PortTaken is the detail of a hetjob's share that replaced a failed one, and could not listen
// at its port. Trying it again is no use, since only a new attempt has a new port.
const PortTaken = "its port for the script's commands was already in use"

// Opening returns the earliest time at which a share may start.
func Opening(order *wire.StartShare) core.Time {
	if order.Lease == 0 {
		return math.MinInt64
	}
	return core.Time(order.Window.Opens)
}

// Cutoff returns when a share that is still running must be stopped, and why.
func Cutoff(order *wire.StartShare, started core.Time, lease int64) (core.Time, wire.Outcome) {
	limit, opens := started+core.Time(order.Task.GetLimit()), core.Time(order.Window.Opens)
	if order.Lease != 0 && core.Time(lease) < limit-opens {
		return opens + core.Time(lease), wire.Outcome_OUTCOME_KILLED_ALONE
	}
	return limit, wire.Outcome_OUTCOME_TIMEOUT
}

// Verdict returns the outcome of a share that exits by itself.
func Verdict(exitCode int32) wire.Outcome {
	if exitCode == 0 {
		return wire.Outcome_OUTCOME_COMPLETED
	}
	return wire.Outcome_OUTCOME_FAILED
}
