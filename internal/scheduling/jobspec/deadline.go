package jobspec

import (
	"cmp"
	"fmt"
	"math"
	"time"

	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/text/units"
)

// MissedDeadline starts the reason of a job that has failed for that.
const MissedDeadline = "it can no longer end by its deadline"

func checkDeadline(spec *tuttiv1.JobSpec) error {
	if !within(spec.Deadline, 0, latestBegin) {
		return fmt.Errorf("the deadline must be from 1970 to 2100, in seconds since the Unix epoch, not %.15g", spec.Deadline)
	}
	return nil
}

// ShortestLimit is a job's limit, if each piece runs as its shortest option.
func ShortestLimit(spec *tuttiv1.JobSpec) time.Duration {
	var longest float64
	for _, piece := range spec.Pieces {
		own := LimitOf(spec, piece)
		shortest := own
		for _, option := range piece.Or {
			shortest = min(shortest, cmp.Or(option.Limit, own))
		}
		longest = max(longest, shortest)
	}
	return core.DurationOf(longest)
}

// LastStart returns the time after which a job that has not started cannot end by its deadline. That is core.Never
// if it has none, and long past if its begin time is too late.
func LastStart(spec *tuttiv1.JobSpec) core.Time {
	if spec.Deadline == 0 {
		return core.Never
	}
	if last := core.TimeOf(spec.Deadline).Add(-ShortestLimit(spec)); last >= core.TimeOf(spec.Begin) {
		return last
	}
	return 0
}

// WhyLate is the reason of a job whose last start has passed.
func WhyLate(spec *tuttiv1.JobSpec) string {
	return MissedDeadline + ": its limit of " + units.FormatDuration(ShortestLimit(spec)) + " is more than the time that is left"
}

// Hopeless refuses a checked job whose last start has passed already.
func Hopeless(spec *tuttiv1.JobSpec, now core.Time) error {
	if now <= LastStart(spec) {
		return nil
	}
	limit := ShortestLimit(spec)
	late := max(now, core.TimeOf(spec.Begin)).Add(limit).Sub(core.TimeOf(spec.Deadline))
	return connect.Errorf(connect.CodeFailedPrecondition, "its limit of %s would take it %s past its deadline, even from its earliest start; nothing was submitted",
		units.FormatDuration(limit), units.FormatDuration((late + time.Second - 1).Truncate(time.Second)))
}

// NoSlack refuses an ordinary job that would have to start at the very moment of its begin time. Only a promised start is so exact.
func NoSlack(spec *tuttiv1.JobSpec) error {
	if spec.Begin == 0 || LastStart(spec) > core.TimeOf(spec.Begin).Add(time.Millisecond) {
		return nil
	}
	return connect.Errorf(connect.CodeFailedPrecondition, "a limit of %s leaves it no time to start between its begin time and its deadline", units.FormatDuration(ShortestLimit(spec)))
}

// Overlong refuses the spec of a job with a new limit, if that would fail it for its deadline.
func Overlong(spec *tuttiv1.JobSpec, now core.Time) error {
	if now <= LastStart(spec) {
		return nil
	}
	return connect.Errorf(connect.CodeFailedPrecondition, "a limit of %s would take it past its deadline", units.FormatDuration(ShortestLimit(spec)))
}

// StageInLead returns the least that a checked workflow's first promise allows for its stage-ins.
func StageInLead(spec *tuttiv1.JobSpec) time.Duration {
	var lead float64
	for i := range spec.Pieces {
		shortest := math.Inf(1)
		for option := range EveryOption(spec.Pieces[i : i+1]) {
			shortest = min(shortest, option.PrepareLimit)
		}
		lead = max(lead, shortest)
	}
	return core.DurationOf(lead)
}

// NoTimeToStageIn refuses one for whose deadline that promise would be too late.
func NoTimeToStageIn(spec *tuttiv1.JobSpec, now core.Time) error {
	lead := StageInLead(spec)
	if lead == 0 || now.Add(lead) <= LastStart(spec) {
		return nil
	}
	return connect.Errorf(connect.CodeFailedPrecondition, "its prepare_limit of %s and its limit of %s would take it past its deadline: shorten one of them; nothing was submitted",
		units.FormatDuration(lead), units.FormatDuration(ShortestLimit(spec)))
}
