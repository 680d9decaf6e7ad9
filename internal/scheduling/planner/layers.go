package planner

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"tutti/internal/scheduling/plan"
)

// layers are the timelines that plans start from. Each is the one before with
// more laid down, and is kept up to date so that no pass has to lay it again.
type layers struct {
	// capacity is the nodes of each lot that are up, and closed the maintenance windows.
	capacity []int32
	lots     plan.Lots
	closed   []Span

	// running has the runs and the maintenance windows.
	running *plan.Timeline
	// base also has the holds. It is what is really taken.
	base *plan.Timeline
	// padded also has the holds' spare nodes. No hold is refused for their sake.
	padded *plan.Timeline
	// forRuns is what it has for running jobs that may lose a node.
	forRuns []Span
	// standIns is by preparation, and in every layer.
	standIns map[uint64][]Span
	// yielding has only the preemptible runs, as free nodes.
	yielding *plan.Timeline
	// tenancies is by reservation, and has no empty one.
	tenancies map[string]*tenancy
	// preparing is what they have for preparations.
	preparing map[string][]Span
	// relet is set if any has changed since the reservations were laid.
	relet bool

	roll roll
	memo memo
}

func newLayers(count int, lots plan.Lots, closed []Span) layers {
	l := layers{capacity: make([]int32, count), lots: lots, closed: closed, standIns: map[uint64][]Span{}, tenancies: map[string]*tenancy{}}
	layer := func() *plan.Timeline {
		t := plan.NewDividedTimeline(l.capacity, lots)
		swap(t, nil, closed)
		return t
	}
	l.running, l.base, l.padded, l.yielding = layer(), layer(), layer(), l.blankLine()
	return l
}

func (l *layers) everyLayer() [3]*plan.Timeline {
	return [...]*plan.Timeline{l.running, l.base, l.padded}
}

// Capacity returns the nodes of each lot that are up. The caller must not change it.
func (l *layers) Capacity() []int32 { return l.capacity }

// AfterRuns returns an entry's earliest start from a time on, if only runs and maintenance
// windows were in its way.
func (l *layers) AfterRuns(e *Entry, from, now int64) (int64, bool) {
	return l.running.Earliest(e.Needs, max(from, e.NotBefore), now+int64(PlanningLimit), e.Length)
}

// Resize sets how many nodes of a lot are up.
func (p *Planner) Resize(lot int, nodes int32) {
	delta := nodes - p.capacity[lot]
	if delta == 0 {
		return
	}
	p.capacity[lot], p.memo = nodes, memo{}
	for _, layer := range p.everyLayer() {
		layer.Resize(lot, delta)
	}
	p.Replan()
}

// Occupy takes nodes for a run until the given time.
func (p *Planner) Occupy(take []int32, until int64) {
	for _, layer := range p.everyLayer() {
		layer.Reserve(0, until, take)
	}
	p.version++
	p.memo = memo{}
}

// Vacate undoes Occupy.
func (p *Planner) Vacate(take []int32, until int64) {
	for _, layer := range p.everyLayer() {
		layer.Release(0, until, take)
	}
	p.memo = memo{}
	for lot, n := range take {
		if n > 0 {
			p.replanLot(int32(lot))
		}
	}
}

// Divide begins the timelines afresh, with count lots and no node up. heirs leads from
// the old lots to the new. The caller must occupy its runs again, and then either Rebook
// the holds or have them Inherit.
func (p *Planner) Divide(count int, lots, heirs plan.Lots, closed []Span) {
	p.liftReservations()
	p.layers = newLayers(count, lots, closed)
	p.pace.divide(count)
	p.divisions++
	for _, pt := range p.parts.bookings {
		pt.view = nil
	}
	for _, e := range p.endings { //nolint:gocritic // each is by itself
		e.spans = nil
	}
	for _, f := range p.index.families { //nolint:gocritic // each is by itself
		f.divide(lots)
	}
	for _, pt := range slices.Clone(p.parts.pinned) {
		p.become(pt, offered)
	}
	for _, h := range p.holds.placed {
		h.spans, h.spare = nil, nil
	}
	for i := range p.holds.fallbacks {
		f := &p.holds.fallbacks[i]
		row := f.hold.Row
		f.spans, row.Fallback.Take = nil, bequeath(row.Fallback.Take, heirs, count)
		if f.besideCommitted && f.hold.part == nil && !slices.Contains(p.holds.armed, f.hold) {
			row.Committed.Take = bequeath(row.Committed.Take, heirs, count)
		}
	}
	for _, h := range p.holds.armed {
		for _, claim := range h.Claims() { // One that is being prepared may be moving.
			claim.Take = bequeath(claim.Take, heirs, count)
		}
		h.spare = nil
		p.setSpare(h, p.spareOf(h, h.Row.Committed))
	}
	p.Replan()
}

// IdleForHolds counts the nodes that are idle now, and that a hold will need before
// the runs that it waits for have left it enough others.
func (p *Planner) IdleForHolds(now int64) (idle int32) {
	lastStart := int64(math.MinInt64)
	for _, h := range p.holds.placed {
		lastStart = max(lastStart, h.spans[0].From)
	}
	until := max(now, lastStart) + 1
	left := p.padded.Free(now, until, nil)
	for lot, free := range p.running.Free(now, until, nil) {
		idle += max(0, free) - max(0, left[lot])
	}
	return idle
}

// setSpans replaces what a hold takes.
func (l *layers) setSpans(h *Hold, spans []Span) {
	swap(l.base, h.spans, spans)
	swap(l.padded, h.spans, spans)
	l.CountTenant(h.Row.Part.Reservation, h.spans, spans)
	h.spans, l.memo.rooms = spans, nil
}

// setSpare replaces what a hold keeps idle.
func (l *layers) setSpare(h *Hold, spare []Span) {
	swap(l.padded, h.spare, spare)
	h.spare = spare
}

func swap(t *plan.Timeline, old, fresh []Span) {
	for _, s := range old {
		s.release(t)
	}
	for _, s := range fresh {
		s.reserve(t)
	}
}

// MayStay returns how long, from a time and up to a latest, a run could keep its nodes
// without taking them from a hold or a maintenance window.
func (l *layers) MayStay(take []int32, from, latest int64) int64 {
	return from + int64(sort.Search(int(max(0, latest-from)), func(more int) bool {
		free := l.base.Free(from, from+int64(more)+1, nil)
		return !slices.EqualFunc(take, free, func(taken, left int32) bool { return taken == 0 || taken <= left })
	}))
}

// stacked returns a line on which only some spans are free, less some others. It goes in order of time, so each changes only the last step.
func (l *layers) stacked(free, taken []Span) *plan.Timeline {
	type edge struct {
		at   int64
		sign int32
		take []int32
	}
	edges := make([]edge, 0, 2*(len(free)+len(taken)))
	for i, spans := range [...][]Span{free, taken} {
		for _, s := range spans {
			if sign := int32(1 - 2*i); s.From < s.Until {
				edges = append(edges, edge{s.From, sign, s.Take}, edge{s.Until, -sign, s.Take})
			}
		}
	}
	slices.SortFunc(edges, func(a, b edge) int { return cmp.Compare(a.at, b.at) })
	line := l.blankLine()
	for _, e := range edges {
		for lot, n := range e.take {
			if n != 0 {
				line.Add(int32(lot), e.at, plan.Never, e.sign*n)
			}
		}
	}
	return line
}
