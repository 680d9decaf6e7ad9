package planner

import (
	"cmp"
	"slices"

	"tutti/internal/contract/core"
)

// mostLate bounds the late seats of a line that others are held back for, and the seats that others may pass.
const mostLate = 64

// admit brings the capped entries up to date. It must not be called during a pass.
func (p *Planner) admit() {
	for all := &p.quotas; len(all.misplaced)+len(all.stale) > 0; {
		p.reseat()
		for ; len(all.stale) > 0; all.stale = all.stale[1:] {
			p.reviewQuota(all.stale[0])
			all.stale[0].stale = false
		}
	}
}

func (p *Planner) reseat() {
	for all := &p.quotas; len(all.misplaced) > 0; all.misplaced = all.misplaced[1:] {
		if e := all.misplaced[0]; e.Queued() && p.isMisplaced(e) {
			wasCapped := e.capped()
			if p.seat(e); !wasCapped {
				p.followCap(e)
			}
		}
	}
}

// admitInTime is admit for one of a batch's many arrivals, unless those have taken too long. It reports whether the seats are up to date.
func (p *Planner) admitInTime() bool {
	if len(p.quotas.stale)+len(p.quotas.misplaced) == 0 {
		return true
	} else if p.pace.admitting >= longBatch/4 {
		return false
	}
	began := p.env.Now()
	p.admit()
	p.pace.admitting += p.env.Now().Sub(began)
	return true
}

// reviewQuota lets the front of its lines pass, as far as that fits.
func (p *Planner) reviewQuota(q *quota) {
	var started []*Entry
	var inVainAt int64
	turns, room, unseen := newTurns(q), p.roomUnder(q), q.passed
	for s := turns.next(); s != nil && (room.mayAdmit() || unseen > 0); s = turns.next() {
		stage := slices.Index(s.quotas, q)
		if s.stage > stage {
			unseen--
		}
		if s.Queued() {
			p.giveTurn(s, stage, room)
			s.noteSpare(stage, room)
			p.followTrial(s)
			if at := s.inVainAt(room.now); at != 0 && s.stage > stage && !q.byAge {
				inVainAt = earlierOf(inVainAt, at)
				room.changeAt = earlierOf(room.changeAt, at)
			}
		} else {
			started = append(started, s.Entry)
		}
	}
	for _, e := range started {
		p.quotas.unseat(e)
	}
	if p.timers.Stop(&q.timer); room.changeAt != 0 {
		p.timers.Set(&q.timer, core.Time(room.changeAt), func() {
			if inVainAt == room.changeAt {
				q.byAge, q.byAgeUntil = true, inVainAt+int64(leastByAge)
				p.timers.Set(&q.turning, p.env.Now().Add(2*jointPatience), func() { p.quotas.count(0, q) })
			}
			p.quotas.count(0, q)
		})
	}
	if q.outranksAHold() {
		p.timers.Set(&q.yielding, core.Time(room.now), func() { p.yieldCap(q) })
	}
}

// giveTurn lets a seat pass if it has room. One whose loan is over is seated again.
func (p *Planner) giveTurn(s *seat, stage int, room *capRoom) {
	hadLoan := s.lends()
	if s.late {
		p.followLoan(s)
	}
	p.setPassed(s, stage, room.admits(s))
	if s.capped() {
		s.lentUntil = 0
	}
	if hadLoan && p.isMisplaced(s.Entry) {
		p.quotas.misplaced = append(p.quotas.misplaced, s.Entry)
	}
}

// setPassed says whether a seat passes the quota of some stage.
func (p *Planner) setPassed(s *seat, stage int, passes bool) {
	was := s.capped()
	if q := s.quotas[stage]; !passes {
		p.quotas.putBack(s, stage)
	} else if s.stage == stage {
		q.admitted, q.passed = q.admitted+s.takes(), q.passed+1
		if s.stage++; s.stage < len(s.quotas) {
			p.quotas.join(s, s.quotas[s.stage])
		}
	}
	if s.capped() != was {
		p.followCap(s.Entry)
	}
}

func (p *Planner) roomUnder(q *quota) *capRoom {
	r := &capRoom{now: int64(p.env.Now()), remnants: p.parts.remnants, afterRuns: q.afterRuns}
	if r.left, r.open = q.Nodes-q.busy, true; q.later == nil {
		r.ahead, r.left = q.afterRuns.Clone(), q.Nodes+mostLate // That only bounds their number.
		return r
	}
	for _, l := range q.later.lines {
		r.claims = append(r.claims, p.claimsOf(l.seats[:min(len(l.seats), q.Nodes+mostLate)])...)
	}
	slices.SortStableFunc(r.claims, func(a, b lateClaim) int { return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.nodes, b.nodes)) })
	return r
}
