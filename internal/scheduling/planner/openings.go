package planner

import (
	"slices"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/fairshare"
	"tutti/internal/scheduling/plan"
)

// A part is distant if it has no opening before its lots are full, a horizon or more from now. Nothing that starts
// can run across that moment, so no start here depends on where the part is reserved. To settle the joint starts of a long
// queue takes hundreds of rounds, and any change begins them again. So those that are distant on all their clusters are only
// refreshed now and then. The site's first exactParts never count as distant, nor a cluster's first leastExact.
const (
	exactParts = 4096
	leastExact = 32
	// A part lists fewOpenings, or up to mostOpenings if its joint start lies beyond those.
	fewOpenings  = 32
	mostOpenings = 2048
	// A survey looks for the first workflows of the site's order up to lookAhead times as deep as it plans.
	lookAhead = 4
)

// A survey plans a snapshot in the site's order, on any goroutine.
type survey struct {
	*Snapshot
	// It plans depth entries, or as far as the last of the waiting parts and of the movers, on a cluster of size nodes.
	depth, waiting, size int
	// Its first exact parts are not distant. Without refresh it skips those that are, and that were.
	exact            int
	refresh, skipped bool
	// planned counts entries, and parts the waiting ones among them. whole is set if it has come to all of those, and the movers.
	planned, parts int
	whole          bool
	// items and found have the entries and the waiting parts that it has listed, in order of rank.
	items []*fairshare.Item[*Entry]
	found []surveyed
	// hoped has the held parts that may hope.
	hoped []*wire.Openings
	front []uint64
	// moves has the holds that have room to move.
	moves  []*part
	lineUp lineUp
	telling
}

// surveyed is what a survey has found of a waiting part.
type surveyed struct {
	part *part
	item *fairshare.Item[*Entry]
	tier int16
	// openings is nil if it did not come to the part, or skipped it.
	openings *wire.Openings
	digest   uint64
	soon     bool
	// take is the lots that it gave the part, if that gave way and has a choice of them.
	take []int32
}

func (s *survey) run() {
	s.takes = nil
	listedAll := s.list()
	met := 0
	for _, s.item = range s.items {
		switch w := waiterOf(s.item); {
		case s.planned >= s.depth:
			return
		case w.part == nil:
			s.reserve(w)
		case s.item.Held:
			s.visitHeld(w)
		default:
			s.lineUp.meet(met, &s.found[met], s.planPart)
			met++
		}
	}
	s.whole = listedAll
}

// list walks as far as the survey may plan, and reports whether that has all that it looks for.
func (s *survey) list() (all bool) {
	var ahead float64
	movers, last := len(s.movers), 0
	s.found = make([]surveyed, 0, min(s.waiting, lookAhead*s.depth))
	for len(s.found) < s.waiting || movers > 0 {
		tier := tierAt(uint64(ahead / float64(s.size)))
		item := s.walk.Next()
		if item == nil {
			break
		}
		if len(s.items) >= s.depth && (len(s.lineUp.unplanned) == 0 || len(s.items)/lookAhead >= s.depth) {
			s.items = s.items[:last]
			s.lineUp.sort(&sitePlace{priority: item.Priority, tier: tier})
			return false
		}
		s.items = append(s.items, item)
		if _, moves := s.movers[item.ID]; moves && item.Held {
			movers, last = movers-1, len(s.items)
		} else if pt := item.Value.part; pt != nil && !item.Held {
			s.lineUp.add(len(s.found), item, tier)
			s.found, last = append(s.found, surveyed{part: pt, item: item, tier: tier}), len(s.items)
			if pt.isCoupled() && item.Kind != kindCapped && len(s.front) < core.FrontWorkflows {
				s.front = append(s.front, item.ID)
			}
		}
		if !item.Deferred {
			ahead += float64(item.Cost)
		}
	}
	s.lineUp.sort(nil)
	return true
}

func (s *survey) planPart(index int) {
	f := &s.found[index]
	w := waiterOf(f.item)
	s.over(s.yieldingTo(w), func() {
		distant := s.parts >= s.exact && s.isDistant(w)
		if distant && f.item.Quiet && !s.refresh {
			s.skipped = true
			return
		}
		f.openings = &wire.Openings{Job: w.ID, Distant: distant}
		if f.item.Kind != kindCapped {
			s.findOpenings(w.Entry, f.openings, w.from)
		}
		soonest, edges := w.StartFor(s.now, s.now), f.openings.Edges
		f.digest, f.soon = digestOf(f.openings, soonest), len(edges) > 0 && edges[0] <= soonest+int64(s.horizon)
	})
	s.parts++
	if w.from == 0 && w.isCoupled() {
		s.planned++
	} else if reserved := s.reserve(w); f.item != s.item && len(w.family.classes) > 1 {
		f.take = slices.Clone(reserved.Take)
	}
}

func (s *survey) isDistant(w waiter) bool {
	lots := s.lots.Needs([]plan.Need{{Classes: w.family.classes}})[0].Classes
	if len(lots) == 0 || s.loans.serve(w.family) {
		return false
	}
	full := s.blockage(lots, s.now+int64(s.horizon), plan.Never)
	return full != plan.Never && s.earliest(w.Entry, 0, full) == NoRoom
}

func (s *survey) reserve(w waiter) Span {
	s.planned++
	reserved := s.reserveFrom(w)
	if reserved.Take != nil && reserved.From == s.now && s.lineUp.waiting > 0 {
		swap(&s.line.Timeline, nil, clipToFree(&s.line.Timeline, Span{w.ID, reserved.Until, reserved.Until + int64(headStart), reserved.Take}))
	}
	return reserved
}

func (s *survey) yieldingTo(w waiter) overlooked {
	if w.part.spec.Evicts && s.planned < frontDepth {
		return overlooked{victims: s.evictable}
	}
	return overlooked{spans: s.lowerThan(w.clout)}
}

func (s *survey) visitHeld(w waiter) {
	s.planned++
	m, ok := s.movers[w.ID]
	if !ok {
		return
	}
	lifted := s.yieldingTo(w)
	lifted.spans = slices.Concat(lifted.spans, m.room)
	if m.hope != nil {
		o := &wire.Openings{Job: w.ID, Held: true}
		s.over(lifted, func() { s.findOpenings(w.Entry, o, m.hope.Start) })
		s.hoped = append(s.hoped, o)
	}
	s.overVictims(lifted.victims, func() {
		defer lift(&s.line.Timeline, lifted.spans)()
		if _, _, ok := s.earlierStart(w, m.room[0]); ok {
			s.moves = append(s.moves, w.part)
		}
	})
}

// findOpenings lists a part's possible starts. They count on absent nodes if it would.
func (s *Snapshot) findOpenings(e *Entry, o *wire.Openings, joint int64) {
	// A list that is cut short ends with an opening for ever, so a joint start within that may be wrong.
	list := func(needs []plan.Need, from int64) []int64 {
		for most := fewOpenings; ; most *= 4 {
			edges := s.line.Openings(needs, from, s.limit(), e.Length, most)
			if o.Distant || most == mostOpenings || len(edges) < most || joint < edges[len(edges)-1] {
				return edges
			}
		}
	}
	first := max(s.now, e.NotBefore)
	edges := list(e.Needs, first)
	last := s.limit()
	if len(edges) > 0 {
		last = edges[0] - 1
	}
	with, d := s.bestOf(s.offers(e, first, last), e, first, last)
	switch alone := s.earliestOnAbsent(e, first, last); {
	case alone != NoRoom && (with == NoRoom || alone <= with):
		edges, o.SlipsUntil = []int64{alone}, s.loans.until
	case with != NoRoom:
		edges, o.SlipsUntil = list(d.others, with), s.loans.until
	case len(edges) == 0 && s.loans.suffice(e):
		if at, ok := s.loans.stock.line.Earliest(e.Needs, first, last, e.Length); ok {
			edges, o.SlipsUntil = []int64{at}, s.loans.until
		}
	}
	for _, edge := range edges {
		o.Edges = append(o.Edges, e.StartFor(edge, s.now))
	}
}
