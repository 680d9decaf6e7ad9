package planner

import (
	"slices"
	"time"

	"tutti/internal/scheduling/fairshare"
	"tutti/internal/scheduling/plan"
)

// PlanningLimit is how far ahead a start may be reserved. It keeps times from
// overflowing, however long the queue.
const PlanningLimit = 100 * 365 * 24 * time.Hour

// NoRoom stands for the start of an entry for which too few nodes are up, or that
// is past the planning limit.
const NoRoom = -1

// A sweep is the one way in which the queue is planned. It goes through the entries in
// order of rank, on its own copy of a layer, and each that reserves takes room from the rest.
type sweep struct {
	now  int64
	line plan.Pass
	walk fairshare.Walk[*Entry]
	// item is the last entry as it was when the sweep began.
	item  *fairshare.Item[*Entry]
	loans loans
	// takes is the planner's parts.takes, or a copy. A survey has none, and chooses afresh.
	takes map[uint64][]int32
	// obstacles may be nil if none gives way to any entry, and none is below floor.
	obstacles []obstacle
	floor     int64
	// horizon, lots and capacity are the planner's.
	horizon  time.Duration
	lots     plan.Lots
	capacity []int32
	// evictable is the planner's, once it has been needed.
	evictable evictable
	overlay   plan.Overlay
	// lent is the reservations' room that borrowers may have. It is nil while that is off the line.
	lent []Span
	// slips is set once room has been kept for a start that may slip.
	slips bool
	bounds
	take []int32
}

// beginPlan begins a plan of all that waits.
func (s *sweep) beginPlan(p *Planner, now int64) {
	s.now, s.horizon, s.cutoffs, s.risks = now, p.policy.Horizon, s.cutoffs[:0], s.risks[:0]
	s.line.Borrow(p.padded, now)
	s.walk.Reset(p.Tree)
	s.loans, s.slips, s.takes = p.newLoans(now), false, p.parts.takes
	s.obstacles = p.obstaclesFor(p.topClout())
	s.evictable, s.lent = evictable{}, p.reservations.lentTo(&p.index)
	if slices.ContainsFunc(p.clearing.parts, func(pt *part) bool { return pt.hold == nil }) {
		s.evictable = p.evictable(now)
	}
	s.floor, s.lots, s.capacity = p.holds.floor, p.lots, append(s.capacity[:0], p.capacity...)
}

// next returns the next entry, or nil after the last.
func (s *sweep) next() *Entry {
	s.item = s.walk.Next()
	if s.item == nil {
		return nil
	}
	return s.item.Value
}

// limit is the last start that any plan reserves.
func (s *sweep) limit() int64 { return s.now + int64(PlanningLimit) }

// earliest returns the entry's first start in [from, last], or NoRoom.
func (s *sweep) earliest(e *Entry, from, last int64) int64 {
	if first := max(s.now, e.NotBefore, from); first <= last {
		if at, ok := s.line.Find(e.Needs, first, last, e.Length); ok {
			return at
		}
	}
	return NoRoom
}

// spanAt returns the room that the entry would take at a start that earliest gave. The
// span's take is good until the next call.
func (s *sweep) spanAt(e *Entry, at int64) Span {
	if at < 0 {
		return Span{From: at}
	}
	s.take, _ = s.line.Take(e.Needs, at, e.Length, s.take[:0])
	return Span{e.ID, at, at + e.Length, s.take}
}

// reserveAlso keeps a second start for an entry, which may use the spans that it has. find
// looks for that start, and what it needs, while they are lifted. It returns the second span, and what that adds.
func (s *sweep) reserveAlso(e *Entry, find func() (int64, []plan.Need), own ...Span) (second Span, more []Span) {
	line := &s.line.Timeline
	swap(line, own, nil)
	if at, needs := find(); at != NoRoom {
		second = Span{Job: e.ID, From: at, Until: at + e.Length}
		second.Take, _ = line.Take(needs, at, e.Length, nil)
	}
	swap(line, nil, own)
	return second, s.reserveIfSure(e, second.beyond(own...)...)
}

// reserveSecond is reserveAlso for the entry's first start in [first, last]. The line's hints do not know of lifted spans.
func (s *sweep) reserveSecond(e *Entry, first, last int64, own ...Span) (second Span, more []Span) {
	return s.reserveAlso(e, func() (int64, []plan.Need) {
		if at, ok := s.line.Earliest(e.Needs, first, last, e.Length); ok {
			return at, e.Needs
		}
		return NoRoom, nil
	}, own...)
}
