package planner

import "tutti/internal/contract/core"

// Any reserved start slips by a moment: a timer fires late, or a job takes all of its grace. A hold does not yield to
// that, so one that began just as a higher entry was to end would shut it out for as long as the hold lasts.
//
// So a part's span begins with slack, alike in its reserved start, its openings, its quotes and its moves. Its
// hold leaves the slack out, and whatever is planned before it may slip that far.

// Lead is how long before its start an entry's span begins.
func (e *Entry) Lead() int64 {
	if e.part == nil {
		return 0
	}
	return int64(core.ArmAhead+e.Margins().Lead) + e.part.spec.Slack
}

// spanFrom returns when a part's span would begin, for the start that a hold has.
func (pt *part) spanFrom(held Span) int64 { return held.From - pt.spec.Slack }
