package planner

import (
	"time"

	"tutti/internal/contract/core"
)

// A change may let a waiting workflow start sooner, but only the parent can say. A pass that ran at once would give that room to lower
// entries, for good. So where a survey is cheap and can be had now, the pass waits for its answer, and for any new joint starts to settle.
const (
	// freshPatience bounds that wait.
	freshPatience = 60 * time.Millisecond
	// partnersLag is how much later the other clusters may tell of a workflow's end.
	partnersLag = 10 * time.Millisecond
)

// A freshening is a pass's wait. Once it is over the pass runs, whatever has changed meanwhile.
type freshening struct {
	// It lasts from least to until, which is zero if no pass waits.
	least, until core.Time
	// survey numbers the one whose answer it awaits.
	survey uint64
	// unsettled is set from when aims have come until they have settled.
	unsettled bool
	// arrivals counts the changes since the last survey of the front that were only new jobs. Those free no room.
	arrivals uint64
}

// freshenIfDue comes before a pass that is due.
func (p *Planner) freshenIfDue(now core.Time) {
	f, front := &p.pace.fresh, &p.surveyor.levels[0]
	if f.until != 0 || p.Waiting() == 0 || p.basis().changes == front.basis.changes+f.arrivals {
		return
	}
	if prompt := front.running == nil || now.Sub(front.at) < freshPatience; prompt && front.paidUntil <= now.Add(burstGap) && p.Tree.Len() <= frontDepth {
		f.until, f.survey, f.unsettled = now.Add(freshPatience), p.surveyor.begun+1, false
	}
}

// freshAt returns from when a pass may run, unless an answer comes sooner.
func (p *Planner) freshAt() core.Time {
	f, running := &p.pace.fresh, p.surveyor.levels[0].running
	switch {
	case f.until == 0, !p.parts.linked, p.Waiting() == 0:
		return 0
	case p.surveyor.begun < f.survey, running != nil && running.number <= f.survey, f.unsettled:
		return f.until
	}
	return min(f.least, f.until)
}
