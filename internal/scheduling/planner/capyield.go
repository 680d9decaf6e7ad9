package planner

import (
	"cmp"
	"slices"

	"tutti/internal/scheduling/plan"
)

// No plan sees a capped entry, so none would have a lower hold yield to its admin priority. The quota does that itself.

func (q *quota) outranksAHold() bool {
	if len(q.held) == 0 {
		return false
	}
	lowest := slices.MinFunc(q.held, func(a, b *seat) int { return cmp.Compare(a.Priority, b.Priority) })
	return slices.ContainsFunc(q.lines, func(l *line) bool { return l.seats[0].priority > lowest.Priority })
}

// firstCapped returns the seat that a quota would let pass next, or nil.
func (q *quota) firstCapped() *seat {
	turns := newTurns(q)
	s := turns.next()
	for s != nil && (s.stage > slices.Index(s.quotas, q) || s.takes() == 0 || !s.Queued()) {
		s = turns.next()
	}
	return s
}

// yieldCap gives up the lower holds that keep that seat capped, if it would then start sooner. That is not known of one that spans clusters.
func (p *Planner) yieldCap(q *quota) {
	p.admit()
	s, now := q.firstCapped(), int64(p.env.Now())
	if s == nil || s.spans() {
		return
	}
	start, ok := p.base.Earliest(s.Needs, max(now, s.NotBefore), now+int64(PlanningLimit), s.Length)
	lower := slices.DeleteFunc(slices.Clone(q.held), func(h *seat) bool {
		return h.Priority >= s.priority || h.part.isTenant() || h.part.hold.Row.Committed == nil || h.part.hold.Committed().Until <= start
	})
	slices.SortFunc(lower, func(a, b *seat) int { return b.compare(a) })
	lacking, n := s.nodes+p.roomUnder(q).claimedFrom(s)-(q.Nodes-q.busy-q.admitted), 0
	for ; lacking > 0 && n < len(lower); n++ {
		lacking -= lower[n].nodes
	}
	if !ok || lacking > 0 {
		return
	}
	for _, h := range lower[:n] {
		p.displace(h.part.hold, "a job with a higher admin priority took its nodes under their cap")
	}
}

// CapNeededAt returns when a hold may need the nodes that a run, which ends at some time, has under its caps, or else plan.Never.
// A hold may yet move up to its begin time.
func (p *Planner) CapNeededAt(owner *Member, nodes int32, end int64) int64 {
	needed := int64(plan.Never)
	for _, q := range p.quotas.of(owner) {
		room := p.roomUnder(q)
		for _, s := range q.held {
			if at := max(end, s.NotBefore); room.left+room.freedBy(at) < int(nodes) {
				needed = min(needed, at)
			}
		}
	}
	return needed
}
