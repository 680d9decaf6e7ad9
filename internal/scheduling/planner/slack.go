package planner

import (
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// Any reserved start slips by a moment: a timer fires late, or a job takes all of its grace. A hold does not yield to
// that, so one that began just as a higher entry was to end would shut it out for as long as the hold lasts.
//
// So a part's span begins with slack, alike in its reserved start, its openings, its quotes and its moves. Its
// hold leaves the slack out, and whatever is planned before it may slip that far.

// slackOf is zero for a part that cannot choose its start.
func slackOf(spec *wire.Part) time.Duration {
	if spec.Booked || spec.AtOnce {
		return 0
	}
	return core.Slack
}

// Lead is how long before its start an entry's span begins.
func (e *Entry) Lead() int64 {
	if e.part == nil {
		return 0
	}
	return int64(core.ArmAhead + slackOf(e.part.spec))
}

// spanFrom returns when a part's span would begin, for the start that a hold has.
func (pt *part) spanFrom(held Span) int64 { return held.From - int64(slackOf(pt.spec)) }
