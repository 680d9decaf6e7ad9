package planner

import (
	"maps"
	"slices"

	"tutti/api/tuttiv1"
	"tutti/internal/scheduling/plan"
)

// A piece that is being prepared may take nodes beside its own: spares, and those that replace one that has failed or is slow.

// TakeBeside returns up to so many idle nodes for such a piece, which will have its nodes until a time. It takes none that a hold
// or a booking needs by then. In the classes that it began with, it heeds only those that need them soon, before a spare would be back.
func (p *Planner) TakeBeside(piece *tuttiv1.Piece, nodes int32, idle []int32, home []bool, soon, until int64) []int32 {
	now, take := int64(p.env.Now()), make([]int32, len(idle))
	defer swap(p.base, p.layBookings(p.base, now), nil)
	long, brief := p.base.Free(now, max(now+1, soon, until), nil), p.base.Free(now, max(now+1, soon), nil)
	for _, room := range [][]int32{long, brief} {
		for _, class := range p.cluster.Matching(piece) {
			for _, lot := range p.lots.Needs([]plan.Need{{Nodes: 1, Classes: []int32{class}}})[0].Classes {
				free := long[lot]
				if home[class] {
					free = room[lot]
				}
				if n := min(nodes, min(free, idle[lot])-take[lot]); n > 0 && p.Open(int(lot), until) {
					take[lot], nodes = take[lot]+n, nodes-n
				}
			}
		}
	}
	return take
}

// KeepStandIns replaces the room that a preparation's spares of other classes would have, if they took the place of its own nodes.
// Nothing else may count on it. But they seldom do, so it is undecided.
func (p *Planner) KeepStandIns(preparation uint64, room Span) {
	had, spans := p.standIns[preparation], slices.DeleteFunc([]Span{room}, Span.empty)
	if sameFrom(0, had, spans) {
		return
	}
	for _, layer := range p.everyLayer() {
		swap(layer, had, spans)
	}
	if p.standIns[preparation], p.memo = spans, (memo{}); len(spans) == 0 {
		delete(p.standIns, preparation)
	}
	p.Replan()
}

func (l *layers) standInRoom() (spans []Span) {
	for _, id := range slices.Sorted(maps.Keys(l.standIns)) {
		spans = append(spans, l.standIns[id]...)
	}
	return spans
}
