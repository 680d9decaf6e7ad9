package planner

import (
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// No start is promised on absent nodes, and a promise ends the joint start that counted on them. So a workflow that was
// waiting when they left goes on waiting. One that has come since is promised what there is, and keeps room for a move.

// awaitsAbsent reports whether a part's turn must wait for absent nodes.
func (p *pass) awaitsAbsent(pt *part, at int64) bool {
	return pt.Submitted <= p.planner.absences.latest && p.startWithAbsent(pt, at) != NoRoom
}

// startWithAbsent returns the start that a part would have if the absent nodes came back, if that
// is over a horizon before a time. Otherwise it returns NoRoom.
func (p *pass) startWithAbsent(pt *part, at int64) int64 {
	first, last := max(p.now, pt.NotBefore), at-int64(p.planner.policy.Horizon)
	if last <= first || !p.loans.serve(pt.family) {
		return NoRoom
	}
	if with, _ := p.bestOf(p.offers(&pt.Entry, first, last), &pt.Entry, first, last); with != NoRoom {
		return with
	}
	if alone, ok := p.loans.free.Earliest(pt.Needs, first, last, pt.Length); ok {
		return alone
	}
	return NoRoom
}

// hopeFor returns what to quote beside a part's earliest start, or nil.
func (p *pass) hopeFor(pt *part, at int64) *wire.Hope {
	if pt.hold != nil || pt.spec.FixedStart {
		return nil
	}
	if with := p.startWithAbsent(pt, at); with != NoRoom {
		return &wire.Hope{Start: pt.StartFor(with, p.now), Until: p.loans.until}
	}
	return nil
}

func (h *Hold) hopes(now int64) bool { return now < h.Row.Hope.GetUntil() && h.movable(now) }

// keepHope keeps the room that a held part would move to, beside its hold and the spans that it claims for now.
func (p *pass) keepHope(pt *part, claimed []Span) {
	h := pt.hold
	if h == nil || !h.hopes(p.now) {
		return
	}
	hope, held := h.Row.Hope, h.spans[0]
	p.planner.replanIn(time.Duration(hope.Until - p.now))
	first := max(p.now, pt.NotBefore, hope.Start-int64(core.ArmAhead))
	last := min(held.From-int64(p.planner.policy.Horizon), p.lastStart(pt.family))
	if first > last {
		return
	}
	second, more := p.reserveSecond(&pt.Entry, first, last, slices.Concat(h.spans, claimed)...)
	p.keep(more)
	if second.Take != nil {
		p.keep(p.reserveSlip(&pt.Entry, second, hope.Until, held))
	} else {
		p.keep(p.borrow(&pt.Entry, first, last, held))
	}
}
