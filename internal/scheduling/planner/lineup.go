package planner

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"
)

// Clusters may rank workflows in a circle, and joint starts that followed those ranks would push each other for ever. So
// a survey plans a part behind all that precede its workflow in the site's order, if that is later than its rank.
// No other plan need do so: at a joint start that was found in that order, a part is in the way of nothing that it followed.

// A sitePlace is where a workflow stands in the site's order.
type sitePlace struct {
	priority int64
	tier     int64
	job      uint64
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
		p.parts.ordered[pt.ID] = sitePlace{pt.Priority, tier, pt.ID}
	} else {
		delete(p.parts.ordered, pt.ID)
	}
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
		plan(next)
	}
}
