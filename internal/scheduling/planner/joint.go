package planner

import (
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/fairshare"
	"tutti/internal/scheduling/plan"
)

// A waiting part is reserved at its workflow's joint start, which the parent works out from
// every part's openings. Its item's From is when the span for that start begins. It is zero
// until the parent has said, and plan.Never if the workflow has no start.

// Aim takes a waiting part's joint start.
func (p *Planner) Aim(m *wire.Aim) {
	pt := p.parts.byJob[m.Job]
	if pt == nil || pt.spec.Booked {
		return
	} else if pt.isTenant() {
		p.aimTenant(pt, m.Start)
		return
	}
	from := m.Start
	if from != plan.Never {
		from -= pt.Lead()
	}
	pt.aimed, pt.aimedFar = from != plan.Never, m.Distant
	if pt.roughUntil = 0; m.Rough {
		pt.roughUntil = p.env.Now().Add(longestSurveyGap)
	}
	if !m.Distant {
		p.unsettle(pt)
	}
	former, hadNone := pt.From, pt.noJoint
	if pt.noJoint = from == plan.Never; pt.noJoint && pt.seat.isOnTrial() {
		from = 0
	}
	pt.slipsUntil, pt.reach, pt.barredUntil = m.SlipsUntil, m.Reach, m.BarredUntil
	if pt.seat != nil && pt.seat.stage > 0 && pt.noJoint != hadNone {
		p.quotas.count(0, pt.seat.quotas...)
	}
	if pt.reach > 0 {
		pt.reach += int64(pt.Margins().Tail) // The parent cannot tell that from its lead.
	}
	p.reserveFrom(pt, from)
	p.parts.allowance.count(pt)
	p.refile(pt)
	pt.SetPlace(int16(m.Tier), pt.Quiet)
	p.noteQuiet(pt)
	if pt.hold == nil && pt.state == resting && from <= int64(p.env.Now().Add(core.StartWindow)) {
		// The quotes that had no start in common are out of date, and its nodes stand idle.
		p.become(pt, watching)
	}
	p.saveAim(pt, former)
	p.nudgeIfDue(pt)
	if m.Distant {
		p.version++
	} else {
		p.ReplanSoon()
	}
}

// A waiter is a waiting entry, with the time from which it is reserved and its clout, as a plan found them.
type waiter struct {
	*Entry
	from  int64
	clout int64
	// slipsUntil is the part's, if the plan has it.
	slipsUntil int64
}

// waiter describes the entry that next last returned.
func (s *sweep) waiter() waiter { return waiterOf(s.item) }

func waiterOf(item *fairshare.Item[*Entry]) waiter {
	if item.Kind == kindCapped {
		return waiter{Entry: item.Value, from: plan.Never, clout: noClout}
	}
	return waiter{Entry: item.Value, from: item.From, clout: cloutOf(item.Value, item.Priority)}
}

// reserveWaiter gives an entry its reserved start, in a plan that leaves nothing out. more is what else it keeps.
func (s *sweep) reserveWaiter(w waiter) (reserved Span, more []Span) {
	if w.from == plan.Never {
		return Span{}, nil
	}
	if s.borrows(w.family) {
		s.asBorrower(func() { reserved, more = s.reserveWaiter(w) })
		return reserved, more
	}
	if reserved, _ = s.reserveAsHeld(w.Entry); reserved.Take != nil {
		return reserved, nil
	}
	reserved, _ = s.jointOverLower(w)
	switch {
	case reserved.Take != nil:
		reserved.reserve(&s.line.Timeline)
		return reserved, s.borrowOverVictims(w, s.limit(), reserved)
	case s.isShort(w):
		return Span{}, s.keepWhatIsLeft(w.Entry)
	case w.part != nil && w.part.spec.Booked && !s.line.Fits(w.Needs, max(s.now, w.NotBefore), w.Length):
		return Span{From: s.earliest(w.Entry, w.from, s.limit())}, nil // It will be refused, and told of that room.
	case s.mayEvict(w):
		more = s.borrowOverVictims(w, s.limit(), Span{})
	}
	reserved = s.spanAt(w.Entry, s.earliest(w.Entry, w.from, s.limit()))
	if w.part != nil {
		s.asSurveyed(&reserved)
	}
	reserved.reserve(&s.line.Timeline)
	more = append(more, s.borrow(w.Entry, w.clout, max(w.from, w.NotBefore), s.limit(), reserved)...)
	if reserved.Take != nil && w.slipsUntil > reserved.From {
		more = append(more, s.reserveSlip(w.Entry, reserved, w.slipsUntil)...)
	}
	return reserved, more
}
