package agent

import (
	"math"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// The terms of a start order, which bind simulated runs and watchdogs alike.

// TooLate is the detail of a share whose window closed before it could start.
const TooLate = "the order to start came too late"

// CannotLaunch begins the detail of a share that did not start because its machine is unfit.
const CannotLaunch = "its node cannot launch jobs: "

// RehearsalPatience is how long the rehearsal of a launch may take. It is well short of a
// window, so that a machine which only just misses its starts does not pass.
const RehearsalPatience = core.StartDeadline / 2

// StallTold is the longest that an agent which is in touch says nothing of the stall of a script's watchdog.
const StallTold = 750 * time.Millisecond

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

// Limit returns when a share that started at a time reaches its limit. One that does the work
// makes up only the time that it was frozen itself, and one that stands by waits for the rest.
func Limit(order *wire.StartShare, started core.Time, state *wire.ShareState, fence Fence) core.Time {
	overtime := fence.Overtime
	if order.Setting == nil || jobspec.RunsScript(order.Task) {
		overtime = min(overtime, time.Duration(state.FrozenFor))
	}
	return started.Add(time.Duration(limitOf(order, state)) + overtime)
}

func limitOf(order *wire.StartShare, state *wire.ShareState) int64 {
	return max(order.Task.GetLimit(), state.Limit)
}

// KillTime returns when the grace ends of a share that was stopped at a time, with the outcome in its state. Only the usual
// one reaches past a lease. The caller ends it at the fence, from which the job's next attempt may be running.
func KillTime(order *wire.StartShare, state *wire.ShareState, fence Fence, stopped core.Time) core.Time {
	end := stopped.Add(jobspec.Grace(order.Task, state.Outcome, state.Killed))
	if order.Lease == 0 {
		return end
	}
	leased := core.Time(order.Window.Opens + state.Lease + min(int64(fence.Overtime), state.FrozenFor))
	return min(end, max(stopped, leased).Add(core.KillGrace))
}

// Deferring reports whether a share has been stopped, and its SIGTERM is still put off for other pieces.
func Deferring(state *wire.ShareState) bool { return core.Time(state.GetTerminatedAt()) == core.Never }

// TerminateBy returns the latest time for the SIGTERM of a share that has been stopped, and is to be killed
// at a time. One that other pieces need leaves them most of that grace in which to save to it.
func TerminateBy(order *wire.StartShare, state *wire.ShareState, killed core.Time) core.Time {
	depth, stopped := order.Task.GetStopOrder(), core.Time(state.Stopped)
	if depth <= 0 || killed <= stopped || !jobspec.Foreseen(state.Outcome) || !state.Ran || order.Task.Waits && !state.Begun {
		return stopped
	}
	return killed.Add(-min(core.KillGrace, killed.Sub(stopped)/4) / time.Duration(depth))
}

// Cutoff returns when a share that has not ended must be stopped, and why. No limit ends a frozen one,
// and one that was not given its frozen time back is cut short.
func Cutoff(order *wire.StartShare, started core.Time, state *wire.ShareState, fence Fence) (core.Time, wire.Outcome) {
	opens, lease := core.Time(order.Window.Opens), core.Time(state.Lease)
	switch {
	case order.Lease != 0 && lease < started+core.Time(limitOf(order, state))-opens:
		return opens + lease, wire.Outcome_OUTCOME_KILLED_ALONE
	case state.FrozenAt != 0:
		return core.Never, wire.Outcome_OUTCOME_TIMEOUT
	case fence.Overtime < time.Duration(state.FrozenFor):
		return Limit(order, started, state, fence), wire.Outcome_OUTCOME_NODE_FAILURE
	}
	return Limit(order, started, state, fence), wire.Outcome_OUTCOME_TIMEOUT
}

// Verdict returns the outcome of a share that exits by itself.
func Verdict(exitCode int32) wire.Outcome {
	if exitCode == 0 {
		return wire.Outcome_OUTCOME_COMPLETED
	}
	return wire.Outcome_OUTCOME_FAILED
}
