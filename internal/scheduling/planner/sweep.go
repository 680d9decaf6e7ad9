package planner

import (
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
	take []int32
}

func (s *sweep) begin(layer *plan.Timeline, tree *fairshare.Tree[*Entry], now int64) {
	s.now = now
	s.line.Reset(layer, now)
	s.walk.Reset(tree)
}

// beginPlan begins from what every plan leaves free: padded, and the starts that were
// just quoted. It appends those starts to pins.
func (s *sweep) beginPlan(p *Planner, now int64, pins []Span) []Span {
	for _, pt := range p.parts.pinned {
		pins = append(pins, pt.pin...)
	}
	s.begin(p.padded, p.Tree, now)
	swap(&s.line.Timeline, nil, pins)
	return pins
}

// next returns the next entry, or nil after the last.
func (s *sweep) next() *Entry {
	if item := s.walk.Next(); item != nil {
		return item.Value
	}
	return nil
}

// limit is the last start that any plan reserves.
func (s *sweep) limit() int64 { return s.now + int64(PlanningLimit) }

// earliest returns the entry's first start up to last, or NoRoom.
func (s *sweep) earliest(e *Entry, last int64) int64 {
	if first := max(s.now, e.NotBefore); first <= last {
		if at, ok := s.line.Find(e.Needs, first, last, e.Length); ok {
			return at
		}
	}
	return NoRoom
}

// reserve takes room for the entry at a start that earliest gave. The span's take is
// good until the next call.
func (s *sweep) reserve(e *Entry, at int64) Span {
	if at == NoRoom {
		return Span{From: NoRoom}
	}
	s.take, _ = s.line.Take(e.Needs, at, e.Length, s.take[:0])
	taken := Span{e.ID, at, at + e.Length, s.take}
	taken.reserve(&s.line.Timeline)
	return taken
}
