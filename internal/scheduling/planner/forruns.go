package planner

import (
	"slices"

	"tutti/internal/scheduling/plan"
)

// A running job that has lost a node takes another ahead of the queue, but for entries of a higher admin priority. It
// takes none that a hold or a maintenance window needs. So that one is at hand, some may be kept from the queue.

// KeepForRuns replaces the nodes that are kept idle for running jobs of some priority. They are kept only while no
// entry has a higher one. Like a hold's spares they may overbook the plan, and refuse no hold.
func (p *Planner) KeepForRuns(kept Span, priority int64) {
	var spans []Span
	if !kept.empty() && p.index.topPriority() <= priority {
		spans = []Span{kept}
	}
	if !slices.EqualFunc(spans, p.forRuns, func(a, b Span) bool { return a.Until == b.Until && slices.Equal(a.Take, b.Take) }) {
		swap(p.padded, p.forRuns, spans)
		p.forRuns = spans
		p.Replan()
	}
}

// LotsFor lists the lots whose nodes would meet a need, best first.
func (p *Planner) LotsFor(need plan.Need) []int32 { return p.lots.Needs([]plan.Need{need})[0].Classes }

// RoomForRun returns as many as there are of some nodes that a running job needs until a time, given the idle nodes of each lot.
func (p *Planner) RoomForRun(need plan.Need, priority, until int64, idle []int32) []int32 {
	now := int64(p.env.Now())
	room := lesser(p.base.Free(now, until, nil), idle)
	take := takeUpTo(need.Nodes, p.LotsFor(need), room)
	if Total(take) == 0 || p.index.topPriority() <= priority {
		return take
	}
	s := &sweep{}
	s.beginPlan(p, now)
	swap(&s.line.Timeline, p.forRuns, nil)
	for e, left := s.next(), mostDisplacers; e != nil && e.Priority > priority && left > 0; e, left = s.next(), left-1 {
		if !e.Held {
			s.reserveWaiter(s.waiter())
		}
	}
	return takeUpTo(need.Nodes, p.LotsFor(need), lesser(room, s.line.Free(now, until, nil)))
}

func takeUpTo(nodes int32, lots, room []int32) []int32 {
	take := make([]int32, len(room))
	for _, lot := range lots {
		take[lot] = max(0, min(nodes, room[lot]))
		nodes -= take[lot]
	}
	return take
}
