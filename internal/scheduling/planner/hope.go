package planner

import (
	"cmp"
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// No start is promised on absent nodes, and a promise ends the joint start that counted on them. So a workflow that was
// waiting when they left goes on waiting. One that has come since is promised what there is, and keeps room for a move.
// That earlier start is its hope. Until the nodes are gone it follows surveys, as a joint start does.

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
	if pt.hold != nil {
		return nil
	}
	if with := p.startWithAbsent(pt, at); with != NoRoom {
		return &wire.Hope{Start: pt.StartFor(with, p.now), Until: p.loans.until}
	}
	return nil
}

// mayHope stays true when a hope ends for lack of room, since there may be room again.
func (h *Hold) mayHope(now int64) bool { return now < h.Row.Hope.GetUntil() && h.movable(now) }

func (h *Hold) hopes(now int64) bool { return h.mayHope(now) && h.Row.Hope.Start != 0 }

// SetHope takes that of a commit, which may be nil. The caller saves the row.
func (p *Planner) SetHope(h *Hold, hope *wire.Hope) {
	if hope != nil {
		h.Row.Hope = &wire.Hope{Start: hope.Start, Until: cmp.Or(hope.Until, h.Row.Hope.GetUntil())}
		h.doubtedIn, h.doubtAt = 0, 0
		p.holds.hopeUntil = max(p.holds.hopeUntil, hope.Until)
	}
}

// keepHopeBeside is keepHope for a part that may have claimed undecided room, over what is lifted.
func (p *pass) keepHopeBeside(pt *part, claimed []Span) {
	if p.now >= p.planner.holds.hopeUntil || !pt.hold.hopes(p.now) {
		return
	}
	if !p.quotes {
		claimed = nil
	}
	kept := len(p.extra)
	p.over(p.lifted, func() { p.keepHope(pt, claimed) })
	for _, s := range p.vetoes.withdraw(pt.ID) {
		p.keepUndecided(s.beyond(p.extra[kept:]...)...)
	}
}

// keepHope keeps the room that a held part would move to, beside its hold and the spans that it claims for now.
func (p *pass) keepHope(pt *part, claimed []Span) {
	h := pt.hold
	if h == nil || !h.hopes(p.now) {
		return
	}
	hope, own := h.Row.Hope, slices.Concat(h.spans, claimed)
	p.passAgainAt(hope.Until)
	hasRoom := p.mayStartSoonAfter(pt, p.hopedFrom(&pt.Entry, hope), own)
	if p.hopes = append(p.hopes, hopeFound{h, hasRoom}); !hasRoom && h.doubtAt != 0 && h.doubtAt <= p.now {
		return
	}
	p.keep(p.reserveHope(&pt.Entry, hope, p.lastStart(pt.family), own))
}

func (s *sweep) hopedFrom(e *Entry, hope *wire.Hope) int64 {
	return max(s.now, e.NotBefore, hope.Start-e.Lead())
}

// reserveHope returns what a hope that begins by last adds to a part's own spans, of which its hold's is the first.
func (s *sweep) reserveHope(e *Entry, hope *wire.Hope, last int64, own []Span) []Span {
	first, held := s.hopedFrom(e, hope), own[0]
	if last = min(last, held.From-int64(s.horizon)); first > last {
		return nil
	}
	second, more := s.reserveSecond(e, first, last, own...)
	if second.Take == nil {
		return s.borrow(e, noClout, first, last, held) // A pass has lifted the lower holds already.
	}
	return append(more, s.reserveSlip(e, second, hope.Until, held)...)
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

// noteHope asks the parent, once in a session, to end a hope that has no room on all of the workflow's clusters. It first gives a
// survey time to move the hope. No survey knows of the room that other hopes keep.
func (p *Planner) noteHope(h *Hold, hasRoom bool, now int64) {
	h.doubtAt = cmp.Or(h.doubtAt, now+int64(core.AimPatience))
	switch {
	case hasRoom:
		h.doubtAt = 0
	case now < h.doubtAt:
		p.replanIn(time.Duration(h.doubtAt - now))
	case h.doubtedIn != p.parts.session:
		h.doubtedIn = p.parts.session
		p.host.Nudge(&wire.Nudge{Job: h.part.ID, HopeLost: true})
	}
}
