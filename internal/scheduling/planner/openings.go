package planner

import (
	"slices"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// A survey plans a snapshot in the site's order, on any goroutine.
type survey struct {
	*Snapshot
	// It plans depth entries, or as far as the last of the waiting parts and of the movers, on a cluster of size nodes.
	depth, waiting, size int

	planned int
	// found has the waiting parts in order of rank, and hoped the held ones that may hope.
	found, hoped []*wire.Openings
	front        []uint64
	// moves has the holds that have room to move.
	moves []uint64
	// takes are for sitePlace.
	takes  map[uint64][]int32
	lineUp *lineUp
}

func (s *survey) run() {
	var ahead float64
	s.lineUp, s.places = newLineUp(s.places), nil
	byJob := map[uint64]*wire.Openings{}
	planPart := func(w waiter) {
		s.without(s.yieldingTo(w), func() { s.findOpenings(w.Entry, byJob[w.ID]) })
		if w.from != 0 || !w.isCoupled() {
			s.reserve(w)
		}
		delete(byJob, w.ID)
	}
	for ; s.planned < s.depth && (len(s.found) < s.waiting || len(s.movers) > 0) && s.next() != nil; s.planned++ {
		switch w := s.waiter(); {
		case w.part == nil:
			s.reserve(w)
		case s.item.Held:
			s.visitHeld(w)
		default:
			o := &wire.Openings{Job: w.ID, Tier: tierAt(uint64(ahead / float64(s.size))), Unreached: true}
			s.found, byJob[w.ID] = append(s.found, o), o
			if w.isCoupled() && len(s.front) < core.FrontWorkflows {
				s.front = append(s.front, w.ID)
			}
			s.lineUp.meet(w, planPart)
		}
		if !s.item.Deferred {
			ahead += float64(s.item.Cost)
		}
	}
}

func (s *survey) reserve(w waiter) {
	reserved := s.reserveFrom(w)
	if gaveWay := w.Entry != s.item.Value; gaveWay && len(w.family.classes) > 1 {
		s.takes[w.ID] = slices.Clone(reserved.Take)
	}
	if reserved.Take != nil && reserved.From == s.now && len(s.lineUp.met) > 0 {
		reserved.From, reserved.Until = reserved.Until, reserved.Until+int64(headStart)
		swap(&s.line.Timeline, nil, clipToFree(&s.line.Timeline, reserved))
	}
}

func (s *survey) yieldingTo(w waiter) []Span {
	if s.planned < mostDisplacers {
		return s.lowerThan(w.clout)
	}
	return nil
}

func (s *survey) visitHeld(w waiter) {
	m, ok := s.movers[w.ID]
	if !ok {
		return
	}
	delete(s.movers, w.ID)
	lifted, first, own := slices.Concat(s.yieldingTo(w), m.room), max(s.now, w.NotBefore), w.part.spanFrom(m.room[0])
	if m.hope != nil {
		o := &wire.Openings{Job: w.ID, Held: true}
		s.without(lifted, func() { s.findOpenings(w.Entry, o) })
		s.hoped = append(s.hoped, o)
	}
	swap(&s.line.Timeline, lifted, nil)
	if at, ok := s.line.Earliest(w.Needs, first, max(first, own), w.Length); ok && w.gainsEnough(m.room[0], at, s.now) {
		s.moves = append(s.moves, w.ID)
	}
	swap(&s.line.Timeline, nil, lifted)
}

// findOpenings lists a part's possible starts. They count on absent nodes if it would.
func (s *Snapshot) findOpenings(e *Entry, o *wire.Openings) {
	o.Unreached = false
	first := max(s.now, e.NotBefore)
	edges := s.line.Openings(e.Needs, first, s.limit(), e.Length, mostOpenings)
	last := s.limit()
	if len(edges) > 0 {
		last = edges[0] - 1
	}
	with, d := s.bestOf(s.offers(e, first, last), e, first, last)
	switch alone := s.earliestOnAbsent(e, first, last); {
	case alone != NoRoom && (with == NoRoom || alone <= with):
		edges, o.SlipsUntil = []int64{alone}, s.loans.until
	case with != NoRoom:
		edges, o.SlipsUntil = s.line.Openings(d.others, with, s.limit(), e.Length, mostOpenings), s.loans.until
	case len(edges) == 0 && s.loans.suffice(e):
		if at, ok := s.loans.stock.line.Earliest(e.Needs, first, last, e.Length); ok {
			edges, o.SlipsUntil = []int64{at}, s.loans.until
		}
	}
	for _, edge := range edges {
		o.Edges = append(o.Edges, e.StartFor(edge, s.now))
	}
}
