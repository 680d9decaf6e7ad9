package planner

import (
	"cmp"
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/scheduling/plan"
)

// mostBarred bounds the parts of a line whose wait for the cap is told to the parent, since each run changes that.
const mostBarred = 256

func (q *Queue) isMisplaced(e *Entry) bool {
	return e.seat != nil && !e.seat.held && e.seat.late != (q.lateUntil(e) != 0)
}

// lateUntil is zero unless an entry is late.
func (q *Queue) lateUntil(e *Entry) int64 {
	until := q.lacksNodesUntil(e)
	if e.part != nil {
		until = max(until, e.part.barredUntil)
	}
	if until == 0 && e.seat.lent() != nil && int64(q.planner.env.Now()) < e.seat.lentUntil {
		return int64(q.planner.env.Now())
	}
	if until != 0 || q.started && q.seatedAt(e) > q.planner.env.Now() {
		return max(until, e.NotBefore)
	}
	return 0
}

// lacksNodesUntil is zero if it lacks none. Absent nodes may be back until they are gone.
func (q *Queue) lacksNodesUntil(e *Entry) int64 {
	switch {
	case !enough(e.Needs, q.expected):
		return plan.Never
	case !enough(e.Needs, q.up):
		return max(q.planner.absences.until, 1)
	}
	return 0
}

// followLoan notes how long a late seat lends its cap. A workflow's loan is not noted, since its other clusters would keep no nodes for it.
func (q *Queue) followLoan(s *seat) {
	s.lentUntil = cmp.Or(q.lacksNodesUntil(s.Entry), s.lentUntil)
	if s.part != nil || s.lentUntil == plan.Never || s.lentUntil <= max(s.NotBefore, int64(q.planner.env.Now())) {
		s.lentUntil = 0
	}
}

func (s *seat) lends() bool { return s != nil && s.lentUntil != 0 }

// lent returns a quota that a seat has lent and does not have back, or nil. The seat may be nil.
func (s *seat) lent() *quota {
	if !s.lends() {
		return nil
	}
	for _, q := range s.quotas {
		if q.present.busy+s.nodes > q.Nodes {
			return q
		}
	}
	return nil
}

// seatedAt returns when an entry's begin time ceases to make it late. A part may need a hold well before, for the lead of its workflow.
func (q *Queue) seatedAt(e *Entry) core.Time {
	if e.part == nil {
		return core.Time(e.NotBefore).Add(-time.Second)
	}
	return core.Time(e.NotBefore - max(e.part.reach, int64(q.planner.beginHorizon())))
}

// barredHere returns a part's [wire.Openings.BarredUntil]. Only runs and nodes count, and no other waiting job, so that no two give way to each other.
func (p *Planner) barredHere(pt *part) int64 {
	s, now := pt.seat, p.env.Now()
	if s == nil || s.held {
		return 0
	} else if s.over != nil {
		return plan.Never
	} else if i, _ := slices.BinarySearchFunc(s.quotas[0].lineOf(s).seats, s, (*seat).compare); i >= mostBarred {
		return 0
	}
	until := p.lacksNodesUntil(&pt.Entry)
	for _, q := range s.quotas {
		if at, ok := q.afterRuns.Earliest([]plan.Need{{Nodes: int32(s.nodes), Classes: []int32{0}}}, int64(now), int64(now.Add(PlanningLimit)), 1); ok {
			until = max(until, at)
		}
	}
	if until < int64(now.Add(time.Minute)) {
		return 0
	}
	return until
}

// claimsOf returns those of some late seats of a line. Neighbours that are alike, as an array's tasks are, make one claim.
func (p *Planner) claimsOf(seats []*seat) (claims []lateClaim) {
	for _, s := range seats {
		switch from, n := p.lateUntil(s.Entry), len(claims); {
		case from == plan.Never:
		case n > 0 && claims[n-2].at == from && claims[n-1].at == from+s.Length && claims[n-1].seat.priority == s.priority:
			claims[n-2].nodes, claims[n-1].nodes = claims[n-2].nodes+s.takes(), claims[n-1].nodes-s.takes()
		case n < 2*mostLate:
			claims = append(claims, lateClaim{s, from, s.takes()}, lateClaim{s, from + s.Length, -s.takes()})
		}
	}
	return claims
}
