package jobspec

import (
	"slices"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/wire"
)

// Every try at starting has an attempt number of its own, which fences it off from the
// others. So that number does not say whether a job has run before. Restarts does.

// Restarts counts the earlier attempts in which a job may have run.
func Restarts(attempt, falseStarts uint32) uint32 { return max(attempt, 1) - 1 - falseStarts }

// Recount adds to a job's false starts those of the uncounted ones after which no attempt may have run. The
// others must wait, or two scripts could be told the same count. Each is given by its own count of restarts.
func Recount(attempt, falseStarts uint32, uncounted []uint32) (_ uint32, rest []uint32) {
	for {
		i := slices.Index(uncounted, Restarts(attempt, falseStarts)-1)
		if i < 0 {
			return falseStarts, uncounted[max(0, len(uncounted)-maxUncounted):]
		}
		falseStarts, uncounted = falseStarts+1, slices.Delete(uncounted, i, i+1)
	}
}

// maxUncounted bounds a row, since one that is behind a real run waits for ever.
const maxUncounted = 32

// RestartsOf returns the count for the run that an order starts.
func RestartsOf(order *wire.StartShare) uint32 {
	return Restarts(order.Attempt, order.Task.GetFalseStarts())
}

// MayHaveRun is false of an ended piece only if it is certain that its script never started
// or, without one, that none of its nodes did. It is true of one that is forgotten, and so nil.
func MayHaveRun(run *wire.RunStatus) bool {
	return run.GetOutcome() != wire.Outcome_OUTCOME_NOT_STARTED && !run.GetScriptUnstarted()
}

// Began reports whether the work of a run that has ended is known to have begun.
func Began(run *wire.RunStatus) bool {
	return !run.GetScriptUnstarted() && (run.GetStarted() != 0 || run.GetScriptEnded() != 0 || run.GetOutput() != "")
}

// RunsScript is false of a task whose nodes are only occupied, or stand by for a script's commands.
func RunsScript(task *wire.Task) bool {
	script := task.GetScript()
	return script != nil && (!script.Hetjob || task.Piece == 0)
}

// StoppedWithAgent is the detail of a run whose scripts were stopped on purpose, along with their agent.
const StoppedWithAgent = "its scripts were stopped with their site or their machine"

// CutShort is the detail of a run that is lost because it came to its limit without having had all of its time.
const CutShort = "it reached its limit, but had lost time to a freeze"

// CostsTry reports whether a job may be why this run of it came to nothing.
func CostsTry(run *wire.RunStatus) bool { return run.GetCostsTry() && run.Detail != StoppedWithAgent }

// Held reports whether a job that waits for this cause does so until it is released.
func Held(cause tuttiv1.Cause) bool {
	return cause == tuttiv1.Cause_CAUSE_HELD || cause == tuttiv1.Cause_CAUSE_HELD_BY_ADMIN || cause == tuttiv1.Cause_CAUSE_HELD_AFTER_TRIES ||
		cause == tuttiv1.Cause_CAUSE_HELD_AFTER_RESTORE
}
