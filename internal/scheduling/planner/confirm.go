package planner

import (
	"cmp"
	"slices"

	"tutti/internal/contract/core"
	"tutti/internal/scheduling/plan"
)

// While the parent decides on a part, passes keep room that it may never take. That pushes higher jobs back, and a
// lower one may then seem to fit before them. A start is for good, so it must also be found by a pass without that room.

// A formerAim is the joint start that a part had before its latest moves, and when those count as settled.
// A survey finds each part's openings with the others still at their old starts, so only a later one puts them right.
type formerAim struct{ from, until int64 }

// noteAim comes before a part is given a new joint start.
func (pt *part) noteAim(now core.Time) {
	if int64(now) >= pt.former.until {
		pt.former = formerAim{cmp.Or(pt.From, plan.Never), int64(now.Add(aimSettles))}
	}
}

// settledFrom returns from when a settled pass reserves a waiting part.
func (w waiter) settledFrom(now int64) int64 {
	switch pt := w.part; {
	case w.from == 0 && !pt.spec.AtOnce, pt.spec.Booked && pt.spec.Priority != core.KeptPriority:
		return plan.Never // The parent has yet to compare its start with its partners'.
	case now < pt.former.until:
		return max(w.from, pt.former.from)
	}
	return w.from
}

// keepStarts begins a pass. It takes the room that is kept for the parent's decisions, or in a settled pass gives it back.
func (p *pass) keepStarts() {
	laid := p.planner.laidInCase()
	if p.settled {
		swap(&p.line.Timeline, laid, nil)
		return
	}
	// Starts that were just quoted are kept from everyone.
	for _, pt := range p.planner.parts.pinned {
		p.extra = append(p.extra, pt.pin...)
	}
	swap(&p.line.Timeline, nil, p.extra)
	p.provisional = len(laid)+len(p.extra) > 0
}

// laidInCase returns what padded has for starts that are not yet agreed, or that have been moved away from.
func (p *Planner) laidInCase() (spans []Span) {
	for _, h := range p.holds.placed {
		switch {
		case h.Row.Tentative == nil:
		case h.Row.Committed == nil:
			spans = append(append(spans, h.spans...), h.spare...)
		default:
			spans = append(spans, h.spans[1:]...)
		}
	}
	for _, f := range p.holds.fallbacks {
		spans = append(spans, f.spans...)
	}
	return spans
}

// confirm returns the starts up to the first that a settled pass does not find too, and the work that it took.
// The rest are contenders again, so that none passes a higher one that waits.
func (p *Planner) confirm(starts []Start, now core.Time) (sure []Start, work int) {
	s := scope{settled: true, focus: make([]bool, len(p.pace.focus))}
	for _, start := range starts {
		p.offer(start.Entry)
		for _, lot := range start.Entry.family.lots {
			s.focus[lot] = true
		}
	}
	pass, found := p.pace.second, map[*Entry][]int32{}
	for end := tooBold; end == tooBold && work < sliceWork; work += pass.done() {
		pass.begin(p, now, s)
		end = pass.run(sliceWork - work)
		for _, start := range pass.starts {
			found[start.Entry] = start.Take
			p.offer(start.Entry)
		}
	}
	for _, start := range starts {
		if take, ok := found[start.Entry]; !ok || !slices.Equal(take, start.Take) {
			break
		}
		p.retract(start.Entry)
		sure = append(sure, start)
	}
	return sure, work
}
