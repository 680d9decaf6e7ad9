package jobspec

import (
	"fmt"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/text/units"
)

// Grace returns the time that a task has between SIGTERM and SIGKILL, if it is stopped with an outcome. Only
// a stop that was foreseen has all that it asked for. After a failure or a loss there is nothing sound left to save.
func Grace(task *wire.Task, outcome wire.Outcome, ordered bool) time.Duration {
	if task == nil || task.Grace == nil {
		return core.KillGrace
	}
	foreseen := Foreseen(outcome) || outcome == wire.Outcome_OUTCOME_COMPLETED && ordered
	if foreseen {
		return time.Duration(*task.Grace)
	}
	return min(time.Duration(*task.Grace), core.KillGrace)
}

// Foreseen reports whether an outcome stops work that is sound, and may have something to save.
func Foreseen(outcome wire.Outcome) bool {
	return outcome == wire.Outcome_OUTCOME_TIMEOUT || outcome == wire.Outcome_OUTCOME_CANCELLED ||
		outcome == wire.Outcome_OUTCOME_REQUEUED || outcome == wire.Outcome_OUTCOME_PREEMPTED
}

// ExtraGrace returns how much of a grace is beyond the usual one, for which everything allows.
func ExtraGrace[T int64 | time.Duration](grace T) time.Duration {
	return max(0, time.Duration(grace)-core.KillGrace)
}

// GraceOf returns the grace that a job has asked for, or zero.
func GraceOf(spec *tuttiv1.JobSpec) time.Duration { return core.DurationOf(spec.GetGrace()) }

func checkGrace(spec *tuttiv1.JobSpec, most time.Duration) error {
	if !within(spec.GetGrace(), 0, most.Seconds()) {
		return fmt.Errorf("the grace must be from zero to %s on this site, not %.12g seconds", units.FormatDuration(most), spec.GetGrace())
	}
	return nil
}
