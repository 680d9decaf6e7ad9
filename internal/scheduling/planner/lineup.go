package planner

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/scheduling/fairshare"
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
	tier     int16
	tieBreak uint64
	job      uint64
	// rank counts the waiting parts that are before its own on this cluster.
	rank int
}

func (a sitePlace) compare(b sitePlace) int {
	return cmp.Or(cmp.Compare(b.priority, a.priority), cmp.Compare(a.tier, b.tier), cmp.Compare(a.tieBreak, b.tieBreak), cmp.Compare(a.job, b.job))
}

// tierBits is how many leading bits of a depth count. That makes four tiers to a doubling, so few change when a job starts.
const tierBits = 3

// tierAt returns the tier of a part that has so many seconds of the whole cluster's work ahead of it.
func tierAt(depth uint64) int16 {
	dropped := max(0, bits.Len64(depth)-tierBits)
	return 1 + int16(dropped<<(tierBits-1)) + int16(depth>>dropped)
}

// isCoupled reports whether the entry is a part to which the parent gives a joint start while it waits.
func (e *Entry) isCoupled() bool {
	pt := e.part
	return pt != nil && pt.spec.Job == pt.ID && !pt.spec.AtOnce && !pt.spec.Booked && !pt.isAlternative() && !pt.isTenant()
}

// noteTake keeps the lots that a survey gave a part, or forgets them if take is nil.
func (p *Planner) noteTake(pt *part, take []int32) {
	if slices.Equal(p.parts.takes[pt.ID], take) {
		return
	}
	if p.parts.takes[pt.ID] = take; take == nil {
		delete(p.parts.takes, pt.ID)
	}
	p.replanIn(p.pace.patience())
}

// asSurveyed gives a part's span the lots that the last survey did, and reports whether those are others, and free.
func (s *sweep) asSurveyed(span *Span) bool {
	take := s.takes[span.Job]
	if take == nil || len(take) != len(span.Take) || slices.Equal(take, span.Take) || !within(take, s.line.Free(span.From, span.Until, nil)) {
		return false
	}
	span.Take = take
	return true
}

// A lineUp puts off the parts that a survey meets ahead of their places in the site's order.
type lineUp struct {
	// unplanned is the rest of that order. waiting counts the parts that have been met, and put off.
	unplanned []sitePlace
	waiting   int
}

// add takes the next waiting part in order of rank. Its workflow's tier is no less than its own, though its aim may not say so yet.
func (l *lineUp) add(rank int, item *fairshare.Item[*Entry], own int16) {
	if item.Tier == 0 {
		return
	}
	spec := item.Value.part.spec
	place := sitePlace{item.Priority, max(item.Tier, own), core.TieBreak(core.Time(spec.Submitted), item.ID, 0), item.ID, rank}
	if shared := spec.Order; shared != nil {
		place.priority, place.tieBreak = min(place.priority, shared.MostPriority), shared.TieBreak
	}
	l.unplanned = append(l.unplanned, place)
}

// sort follows the last add. Any parts that were not added come at unlisted or later, so none from there on can be planned.
func (l *lineUp) sort(unlisted *sitePlace) {
	if unlisted != nil {
		l.unplanned = slices.DeleteFunc(l.unplanned, func(place sitePlace) bool { return place.compare(*unlisted) >= 0 })
	}
	slices.SortFunc(l.unplanned, sitePlace.compare)
}

// meet takes the parts in order of rank again, and plans all that may now be.
func (l *lineUp) meet(rank int, f *surveyed, plan func(rank int)) {
	if f.item.Tier == 0 {
		plan(rank)
		return
	}
	for l.waiting++; len(l.unplanned) > 0 && l.unplanned[0].rank <= rank; l.unplanned = l.unplanned[1:] {
		l.waiting--
		plan(l.unplanned[0].rank)
	}
}
