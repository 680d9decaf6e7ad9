package planner

import (
	"slices"

	"tutti/internal/contract/core"
	"tutti/internal/contract/timers"
	"tutti/internal/scheduling/plan"
)

// An entry that will not start for a long time is deferred, so that it does not count in the rank of those that can. That is
// one whose begin time is beyond the horizon for those, that is capped or needs nodes which are gone, or whose workflow has no joint start.

// weighDeferral takes a queued entry, and does so again when its begin time is no longer far.
func (q *Queue) weighDeferral(e *Entry) {
	p := q.planner
	near := core.Time(e.NotBefore).Add(-p.beginHorizon())
	far := q.isFar(e)
	if q.isMisplaced(e) {
		q.quotas.misplaced = append(q.quotas.misplaced, e)
	}
	stranded := e.From == plan.Never || e.capped() || !enough(e.Needs, q.expected)
	e.SetDeferred(far || stranded && !e.Held)
	switch {
	case !q.started && near > 0:
		near = 0
	case q.started && e.seat != nil && q.seatedAt(e) > p.env.Now() && (!far || q.seatedAt(e) < near):
		near = q.seatedAt(e)
	case !far:
		return
	}
	if e.nearing == nil {
		e.nearing = &timers.Timer{}
	}
	q.begins.Set(e.nearing, near, func() {
		if e.Queued() {
			q.weighDeferral(e)
			p.ReplanSoon()
		}
	})
}

func (q *Queue) isFar(e *Entry) bool {
	return q.started && core.Time(e.NotBefore).Add(-q.planner.beginHorizon()) > q.planner.env.Now()
}

// reserveFrom sets the time from which a part is reserved, or plan.Never. It must not be called during a pass.
func (q *Queue) reserveFrom(pt *part, from int64) {
	if !pt.isTenant() {
		pt.SetFrom(from)
	}
	q.weighDeferral(&pt.Entry)
}

func (q *Queue) stopNearing(e *Entry) {
	if e.nearing != nil {
		q.begins.Stop(e.nearing)
	}
}

func enough(needs []plan.Need, expected []int32) bool {
	return expected == nil || plan.Enough(needs, expected)
}

// noteExpected follows noteCapacity, and weighs the entries that have lost their nodes or have them again.
func (p *Planner) noteExpected() {
	was, is := p.expected, p.absences.row.Up
	if p.absences.absent != nil {
		is = slices.Clone(is)
		for class, absent := range p.absences.absent {
			is[class] += absent
		}
	}
	wasUp := p.up
	if slices.Equal(was, is) && slices.Equal(wasUp, p.absences.row.Up) {
		return
	}
	p.expected, p.up = slices.Clone(is), slices.Clone(p.absences.row.Up)
	weigh := func(needs []plan.Need, entries ...*Entry) {
		if enough(needs, was) == enough(needs, is) && (len(p.quotas.byHolder) == 0 || enough(needs, wasUp) == enough(needs, p.up)) {
			return
		}
		for _, e := range entries {
			if p.weighDeferral(e); e.seat != nil {
				p.quotas.count(0, e.seat.quotas...)
			}
		}
		p.version++
		p.Replan()
	}
	for _, f := range p.index.active {
		for _, s := range f.shapes {
			for _, b := range s.bands {
				weigh(s.needs, b.entries...)
			}
		}
	}
	for _, o := range p.index.others {
		weigh(o.entry.Needs, o.entry)
	}
}
