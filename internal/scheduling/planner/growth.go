package planner

import (
	"slices"

	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/plan"
)

// A part's least nodes may be those of lower holds. The optional nodes of its ranges gain it no time, so they are only
// such as are free once those holds have yielded that must.

// mostSizings bounds the looks at obstacles for one quote. Its ranges do not grow at any later start.
const mostSizings = 1 << 14

// growth returns how far a part's ranges can grow, for starts in [first, last]. It is nil if the steps of its room say that.
func (p *pass) growth(pt *part, room []plan.Step, first, last int64) (steps []plan.Growth) {
	line, extras := &p.line.Timeline, pt.extras()
	if !p.lifted.any() {
		steps = line.Growth(pt.Needs, extras, first, last, pt.Length)
		if steps != nil || !pt.underCap { // Only steps can be cut to a cap.
			return steps
		}
	}
	changes, lifted := []int64{first}, slices.Concat(p.lifted.spans, p.spansOfVictims(p.lifted.victims))
	for _, s := range lifted {
		changes = append(changes, s.From-pt.Length+1, s.Until)
	}
	swap(line, nil, lifted)
	defer swap(line, lifted, nil)
	for _, step := range slices.Concat(room, line.RoomFor(pt.Needs, Total(extras), first, last, pt.Length)) {
		changes = append(changes, step.From)
	}
	for _, step := range line.Growth(pt.Needs, extras, first, last, pt.Length) {
		changes = append(changes, step.From)
	}
	changes = slices.DeleteFunc(changes, func(at int64) bool { return at < first || at > last })
	slices.Sort(changes)
	work := 0
	for _, at := range slices.Compact(changes) {
		if work > mostSizings {
			return append(steps, plan.Growth{From: at, Nodes: make([]int32, len(extras))})
		}
		var way []*obstacle
		if work += pt.family.breadth(); !line.Fits(pt.Needs, at, pt.Length) {
			_, way = p.overLower(waiter{Entry: &pt.Entry, clout: pt.clout()}, at)
			work += len(p.obstacles)
		}
		swap(line, spansOf(way), nil)
		more := line.GrowthAt(pt.Needs, extras, at, pt.Length)
		if pt.underCap {
			lesser(more, extras)
		}
		swap(line, nil, spansOf(way))
		if len(steps) == 0 || !slices.Equal(steps[len(steps)-1].Nodes, more) {
			steps = append(steps, plan.Growth{From: at, Nodes: more})
		}
	}
	return steps
}

// noteSpare follows a seat's turn under the quota of some stage.
func (s *seat) noteSpare(stage int, room *capRoom) {
	if s.part == nil || s.late {
		return
	}
	if s.spare == nil {
		s.spare = make([]int, len(s.quotas))
	}
	s.spare[stage] = max(0, room.left+s.takes()-s.nodes-room.claimedFrom(s))
}

// cutToCaps bounds a quote's ranges by what the part's caps have left. The hold that follows is seated afresh, with all its nodes.
func (p *Planner) cutToCaps(q *wire.Quote) {
	pt := p.parts.byJob[q.GetJob()]
	if pt == nil || pt.seat == nil || pt.seat.spare == nil {
		return
	}
	for _, step := range q.Growth {
		left := slices.Min(pt.seat.spare)
		for i, n := range step.Nodes {
			step.Nodes[i] = int32(min(int(n), left))
			left -= int(step.Nodes[i])
		}
	}
}
