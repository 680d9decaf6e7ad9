package planner

import (
	"slices"
	"time"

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
	return p.firstWithAbsent(pt, max(p.now, pt.NotBefore), at-int64(p.planner.policy.Horizon))
}

func (p *pass) firstWithAbsent(pt *part, first, last int64) int64 {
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
	first := max(p.now, pt.NotBefore, hope.Start-pt.Lead())
	last := min(held.From-int64(p.planner.policy.Horizon), p.lastStart(pt.family))
	own := slices.Concat(h.spans, claimed)
	if !p.mayStartSoonAfter(pt, first, own) {
		p.planner.doubtHope(h)
		return
	}
	if first > last {
		return
	}
	second, more := p.reserveSecond(&pt.Entry, first, last, own...)
	p.keep(more)
	if second.Take != nil {
		p.keep(p.reserveSlip(&pt.Entry, second, hope.Until, held))
	} else {
		p.keep(p.borrow(&pt.Entry, first, last, held))
	}
}

// mayStartSoonAfter reports whether a part has room within a horizon of a time, or else for a move before its hope
// runs out, with its own spans and the absent nodes.
func (p *pass) mayStartSoonAfter(pt *part, first int64, own []Span) (fits bool) {
	horizon := int64(p.planner.policy.Horizon)
	last := max(first+horizon, min(pt.hold.Row.Hope.Until, pt.hold.spans[0].From-horizon))
	swap(&p.line.Timeline, own, nil)
	defer swap(&p.line.Timeline, nil, own)
	_, fits = p.line.Earliest(pt.Needs, first, last, pt.Length)
	return fits || p.firstWithAbsent(pt, first, last) != NoRoom
}

// doubtHope asks the parent, once in a session, to end a hope on all of the workflow's clusters.
func (p *Planner) doubtHope(h *Hold) {
	if h.doubtedIn != p.parts.session {
		h.doubtedIn = p.parts.session
		p.host.Nudge(&wire.Nudge{Job: h.part.ID, HopeLost: true})
	}
}
