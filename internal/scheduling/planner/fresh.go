package planner

import (
	"cmp"
	"time"

	"tutti/internal/contract/core"
)

// A change may let a waiting workflow start sooner, but only the parent can say. A pass that ran at once would give that room to lower
// entries, for good. So where a survey is cheap and can be had now, the pass waits for its answer, and for any new joint starts to settle.
const (
	// freshPatience bounds that wait.
	freshPatience = 60 * time.Millisecond
	// startsPatience bounds it for the jobs that the pass would start. A start is for good, and joint starts take some rounds to settle.
	startsPatience = 300 * time.Millisecond
	// partnersLag is how much later the other clusters may tell of a workflow's end.
	partnersLag = 10 * time.Millisecond
)

// A freshening is a pass's wait. Once it is over the pass runs, whatever has changed meanwhile.
type freshening struct {
	// It lasts from least to until, which is zero if no pass waits.
	least, until core.Time
	// startsUntil is zero unless starts may wait.
	startsUntil core.Time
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
	if p.Waiting() == 0 || p.basis().changes == front.basis.changes+f.arrivals || p.Tree.Len() > frontDepth {
		return
	}
	if front.running != nil && now.Sub(front.at) > startsPatience {
		return // The parent is too slow.
	}
	if f.until == 0 && f.startsUntil == 0 {
		f.unsettled = false
	}
	f.survey, f.startsUntil = p.surveyor.begun+1, cmp.Or(f.startsUntil, now.Add(startsPatience))
	if prompt := front.running == nil || now.Sub(front.at) < freshPatience; prompt && front.paidUntil <= now.Add(burstGap) {
		f.until = cmp.Or(f.until, now.Add(freshPatience))
	}
}

// isFreshening reports whether the joint starts may not have followed the last change yet.
func (p *Planner) isFreshening() bool {
	f, running := &p.pace.fresh, p.surveyor.levels[0].running
	return p.parts.linked && p.Waiting() > 0 && (p.surveyor.begun < f.survey || running != nil && running.number <= f.survey || f.unsettled)
}

// freshAt returns from when a pass may run, unless an answer comes sooner.
func (p *Planner) freshAt() core.Time {
	switch f := &p.pace.fresh; {
	case !p.parts.linked, p.Waiting() == 0:
		return 0
	case p.isFreshening():
		return f.until
	default:
		return min(f.least, f.until)
	}
}

// startsAwaitAims reports whether a pass's starts must be left for another, which it then asks for.
func (p *Planner) startsAwaitAims(pass *pass) bool {
	switch f := &p.pace.fresh; {
	case len(pass.starts) > 0 && p.env.Now() < f.startsUntil && p.isFreshening():
		p.replanIn(burstGap)
		return true
	case len(pass.starts) > 0 || pass.focus == nil:
		f.startsUntil = 0
	}
	return false
}
