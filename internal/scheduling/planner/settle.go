package planner

import (
	"cmp"
	"slices"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/plan"
)

// A survey finds each part's openings with the others still at their old joint starts, so only later ones put them right.
// A new joint start is undecided until the parent says that every cluster has surveyed all its aims, with no
// change. A busy site is never that still, so it counts after core.AimPatience in any case.

// A formerAim is the joint start that a part had before its latest ones. It stands until a time, or until its wave has settled.
type formerAim struct {
	from, until int64
	wave        *wave
}

// A wave is the aims that have come since the site last settled.
type wave struct{ settled bool }

func (f formerAim) stands(now int64) bool { return now < f.until && !f.wave.settled }

// Aims takes waiting parts' joint starts.
func (p *Planner) Aims(m *wire.Aims) {
	before := p.version
	for _, aim := range m.Parts {
		p.Aim(aim)
	}
	if m.Number != 0 {
		p.surveyor.aims += p.version - before // The number says whether they call for a survey.
	}
	fresh := &p.pace.fresh
	fresh.unsettled = !m.Settled && (fresh.unsettled || m.Number > p.parts.heard)
	p.parts.heard = max(p.parts.heard, m.Number) // Guests' aims have none.
	p.parentRead(m.Read)
	if m.Settled {
		p.parts.wave.settled, p.parts.wave = true, &wave{}
		p.saveAims()
		p.replanIn(min(p.pace.patience(), shortestSurveyGap))
	}
}

// unsettle comes before a part is given a new joint start.
func (p *Planner) unsettle(pt *part) {
	if now := p.env.Now(); !pt.former.stands(int64(now)) {
		pt.former = formerAim{cmp.Or(pt.From, plan.Never), int64(now.Add(core.AimPatience)), p.parts.wave}
	}
}

// settledFrom returns from when a waiting part's room is decided, given the From of its item.
func (pt *part) settledFrom(latest, now int64) int64 {
	switch {
	case latest == 0 && !pt.spec.AtOnce, now < pt.appliesUntil():
		return plan.Never // The parent has yet to compare its start with its partners'.
	case pt.presumed && !pt.spec.Booked:
		return plan.Never
	case pt.former.stands(now):
		return pt.former.from
	}
	return latest
}

// appliesUntil returns until when a booking that may yet be refused is undecided. It outlasts an outage of the parent, and a veto
// must not: the job that is held back keeps its nodes from shorter ones.
func (pt *part) appliesUntil() int64 {
	if !pt.spec.Booked || pt.spec.Priority == core.KeptPriority {
		return 0
	}
	return pt.spec.Submitted + int64(core.LinkLease)
}

// reserveSettled is for a pass that starts jobs. It reserves a part's decided room, and lets the rest that it wants veto.
func (p *pass) reserveSettled(pt *part, w waiter) visit {
	wanted := p.vetoes.withdraw(pt.ID)
	for _, other := range p.planner.parts.alternatives[pt.ID] {
		wanted = append(wanted, p.vetoes.withdraw(other.ID)...)
	}
	v, reserved, kept := visit{w.Entry, 0, unplanned}, Span{}, len(p.extra)
	if from := pt.settledFrom(w.from, p.now); from == w.from {
		v, reserved = p.reserveJoint(w, nil)
	} else {
		own := wanted
		for _, s := range p.wouldReserve(w) {
			wanted = append(wanted, s.beyond(own...)...)
		}
		if w.from = from; from <= p.lastStart(w.family) && !p.keepOverLower(w) {
			p.keepJoint(w)
		}
		if pt.former.stands(p.now) {
			p.passAgainAt(pt.former.until)
		} else if until := pt.appliesUntil(); until > p.now {
			p.passAgainAt(until)
		}
	}
	for _, s := range wanted {
		p.keepUndecided(s.beyond(append(slices.Clip(p.extra[kept:]), reserved)...)...)
	}
	return v
}

// wouldReserve returns all that a part would keep for its latest joint start, and leaves the line as it was.
func (p *pass) wouldReserve(w waiter) []Span {
	if w.from > p.lastStart(w.family) {
		return nil
	}
	w.slipsUntil = w.part.slipsUntil
	reserved, spans := p.reserveWaiter(w)
	if reserved.Take = slices.Clone(reserved.Take); reserved.Take != nil {
		spans = append(spans, reserved)
	}
	swap(&p.line.Timeline, spans, nil)
	return spans
}
