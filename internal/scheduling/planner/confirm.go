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
		return pt.former.from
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

// A test is a start that a settled pass is asked about.
type test struct {
	take []int32
	// due is set if the job had room now at its rank, and fits if that was on those nodes.
	reached, due, fits bool
}

// passes gives the answer. A job that only needs other nodes waits for the plans to settle, but under a
// stream of workflows they never do. One that is too deep to be reached might likewise never start.
func (t *test) passes(e *Entry, end outcome, now core.Time) bool {
	switch {
	case !t.reached:
		return end != finished
	case t.due && !t.fits:
		return e.hasWaited(now)
	}
	return t.due
}

// hasWaited reports whether a job that both passes would start has been put off for long enough.
func (e *Entry) hasWaited(now core.Time) bool {
	e.putOffAt = cmp.Or(e.putOffAt, now)
	return now >= e.putOffAt.Add(aimSettles)
}

// confirm returns the starts that a settled pass has room for too, and the work that it took. The rest are contenders
// again, as for a while are later ones that could pass them.
func (p *Planner) confirm(starts []Start, now core.Time) (sure []Start, work int) {
	s := scope{settled: true, focus: make([]bool, len(p.pace.focus))}
	pass, end := p.pace.second, tooBold
	pass.tests = map[*Entry]*test{}
	for _, start := range starts {
		p.offer(start.Entry)
		pass.tests[start.Entry] = &test{take: start.Take}
		start.Entry.family.mark(s.focus)
	}
	for ; end == tooBold && work < sliceWork; work += pass.done() {
		pass.begin(p, now, s)
		end = pass.run(sliceWork - work)
		for _, start := range pass.starts {
			p.offer(start.Entry)
		}
	}
	waiting := make([]bool, len(s.focus))
	for _, start := range starts {
		if e, f := start.Entry, start.Entry.family; pass.tests[e].passes(e, end, now) && (!f.inFocus(waiting) || e.hasWaited(now)) {
			p.retract(e)
			sure = append(sure, start)
		} else {
			f.mark(waiting)
		}
	}
	pass.tests = nil
	return sure, work
}

func (f *family) mark(lots []bool) {
	for _, lot := range f.lots {
		lots[lot] = true
	}
}

// spanToTest returns the room that a job would take at a start. That is the first pass's choice of nodes, if those are free now.
func (p *pass) spanToTest(e *Entry, at int64) Span {
	t := p.tests[e]
	if t == nil {
		return p.spanAt(e, at)
	}
	t.fits = at == p.now && slices.EqualFunc(t.take, p.line.Free(at, at+e.Length, nil), func(taken, free int32) bool { return taken == 0 || taken <= free })
	if t.fits {
		return Span{e.ID, at, at + e.Length, t.take}
	}
	return p.spanAt(e, at)
}
