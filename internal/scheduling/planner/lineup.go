package planner

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"
	"time"
)

// Clusters may rank workflows in a circle, and joint starts that followed those ranks would push each other for ever. So
// a survey plans a part behind all that precede its workflow in the site's order, if that is later than its rank.
//
// Every other plan keeps to the cluster's ranks, so a part gives way only once its joint start has. At that start it must be
// in the way of nothing that it followed. So it keeps the lots that the survey gave it, and leaves headStart to whatever is due.

// headStart is how long after a survey something that it finds due may start, and still end before the parts that gave way to it.
const headStart = 30 * time.Second

// A sitePlace is where a workflow stands in the site's order.
type sitePlace struct {
	priority int64
	tier     int64
	job      uint64
	// take is what the last survey gave the part, if it gave way and has a choice of lots.
	take []int32
}

func (a sitePlace) compare(b sitePlace) int {
	return cmp.Or(cmp.Compare(b.priority, a.priority), cmp.Compare(a.tier, b.tier), cmp.Compare(a.job, b.job))
}

// tierBits is how many leading bits of a depth count. That makes four tiers to a doubling, so few change when a job starts.
const tierBits = 3

// tierAt returns the tier of a part that has so many seconds of the whole cluster's work ahead of it.
func tierAt(depth uint64) int64 {
	dropped := max(0, bits.Len64(depth)-tierBits)
	return 1 + int64(depth>>dropped<<dropped)
}

// isCoupled reports whether the entry is a part to which the parent gives a joint start while it waits.
func (e *Entry) isCoupled() bool {
	pt := e.part
	return pt != nil && pt.spec.Job == pt.ID && !pt.spec.AtOnce && !pt.spec.Booked && !pt.isAlternative()
}

// setTier gives a part its place in the site's order, which it has while it waits. It also follows a change of priority or hold.
func (p *Planner) setTier(pt *part, tier int64) {
	if pt.tier = tier; tier != 0 && pt.hold == nil {
		p.parts.ordered[pt.ID] = sitePlace{pt.Priority, tier, pt.ID, p.parts.ordered[pt.ID].take}
	} else {
		delete(p.parts.ordered, pt.ID)
	}
}

// noteTake follows a survey of a part.
func (p *Planner) noteTake(job uint64, take []int32) {
	if place, ok := p.parts.ordered[job]; ok && !slices.Equal(place.take, take) {
		place.take = take
		p.parts.ordered[job] = place
		p.replanIn(p.pace.patience())
	}
}

// asSurveyed gives a part's span the lots that the last survey did, and reports whether those are others, and free.
func (s *sweep) asSurveyed(span *Span) bool {
	take := s.places[span.Job].take
	if take == nil || len(take) != len(span.Take) || slices.Equal(take, span.Take) || !within(take, s.line.Free(span.From, span.Until, nil)) {
		return false
	}
	span.Take = take
	return true
}

// A lineUp puts off the parts that a survey meets ahead of their places in the site's order.
type lineUp struct {
	places map[uint64]sitePlace
	// unplanned is the rest of that order, and met has those of it that the survey has come to.
	unplanned []sitePlace
	met       map[uint64]waiter
}

func newLineUp(places map[uint64]sitePlace) *lineUp {
	return &lineUp{places, slices.SortedFunc(maps.Values(places), sitePlace.compare), map[uint64]waiter{}}
}

// meet takes the next waiting part in order of rank, and plans all that may now be.
func (l *lineUp) meet(w waiter, plan func(waiter)) {
	if _, ok := l.places[w.ID]; !ok {
		plan(w)
		return
	}
	for l.met[w.ID] = w; len(l.unplanned) > 0; l.unplanned = l.unplanned[1:] {
		next, ok := l.met[l.unplanned[0].job]
		if !ok {
			return
		}
		delete(l.met, next.ID)
		plan(next)
	}
}
