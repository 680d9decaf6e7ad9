package planner

import (
	"slices"
	"sort"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/fairshare"
	"tutti/internal/scheduling/plan"
)

// A workflow with a choice may have several ways of using this cluster. At most one is its part,
// and the others are alternatives, which the link calls candidates. The invariants:
//  1. An alternative has no reserved start, and ranks just ahead of its workflow's part.
//  2. It counts against its owner only while it is asked about, so it is quoted at its true rank.
//  3. Only one way of a workflow at a time keeps nodes for the parent to decide on.

// isAlternative reports whether the part is one that the parent has not chosen.
func (pt *part) isAlternative() bool { return pt.spec.CandidateOf != 0 }

func workflowOf(spec *wire.Part) uint64 {
	if spec.CandidateOf != 0 {
		return spec.CandidateOf
	}
	return spec.Job
}

// isJob reports whether the entry is an ordinary job's place in the queue, wherever that job lives.
func (e *Entry) isJob() bool {
	pt := e.part
	return pt == nil || pt.spec.AtOnce && !pt.isAlternative() && pt.spec.Job == pt.ID
}

// describes reports whether spec asks for what the part does.
func (pt *part) describes(spec *wire.Part) bool {
	alike := func(a, b *tuttiv1.Piece) bool {
		return a.Nodes == b.Nodes && a.MaxNodes == b.MaxNodes && a.PrepareLimit == b.PrepareLimit
	}
	return pt.spec.Submitted == spec.Submitted && pt.Priority == spec.Priority && pt.spec.Begin == spec.Begin &&
		pt.spec.Limit == spec.Limit && pt.spec.Way == spec.Way && pt.spec.Booked == spec.Booked &&
		pt.spec.Order.GetMostPriority() == spec.Order.GetMostPriority() && slices.EqualFunc(pt.spec.Pieces, spec.Pieces, alike)
}

// enlist follows newPart for a part that is about to be queued, and delist undoes it.
func (p *Planner) enlist(pt *part) {
	if pt.spec.Booked {
		p.reserveBooking(pt)
	}
	if pt.isTenant() {
		p.reservations.enlist(pt)
	} else if pt.spec.Evicts {
		p.clearing.parts = append(p.clearing.parts, pt)
	}
	if pt.isAlternative() {
		pt.Cost, pt.From, pt.wide = 0, plan.Never, false
		p.parts.alternatives[pt.spec.CandidateOf] = append(p.parts.alternatives[pt.spec.CandidateOf], pt)
	}
}

func (p *Planner) delist(pt *part) {
	if pt.isTenant() {
		p.reservations.delist(pt)
	}
	if pt.spec.Booked {
		p.dropBooking(pt)
	}
	if pt.spec.Evicts {
		p.clearing.parts = slices.DeleteFunc(p.clearing.parts, func(other *part) bool { return other == pt })
	}
	if job := pt.spec.CandidateOf; job != 0 {
		p.parts.alternatives[job] = slices.DeleteFunc(p.parts.alternatives[job], func(other *part) bool { return other == pt })
		if len(p.parts.alternatives[job]) == 0 {
			delete(p.parts.alternatives, job)
		}
	}
}

func (pt *part) fullCost() int64 {
	if pt.spec.Booked || pt.isTenant() {
		return 1
	}
	return fairshare.Cost(float64(pt.machines), time.Duration(pt.spec.Limit))
}

// recount follows a change of state, but must not be called during a pass.
func (p *Planner) recount(pt *part) {
	var cost int64
	if !pt.isAlternative() || pt.state == asked || pt.state == pinned {
		cost = pt.fullCost()
	}
	if cost != pt.Cost {
		pt.Dequeue()
		pt.Cost = cost
		pt.Enqueue()
	}
}

// waysOf returns a workflow's alternatives, and then its part, if it has any alternatives.
func (p *Planner) waysOf(job uint64) []*part {
	ways := p.parts.alternatives[job]
	if own := p.parts.byJob[job]; own != nil && ways != nil {
		return append(slices.Clip(ways), own)
	}
	return ways
}

// singleOut has the other ways of a part's workflow stand back, since the parent has turned to this one.
func (p *Planner) singleOut(pt *part) {
	for _, other := range p.waysOf(workflowOf(pt.spec)) {
		if other != pt && other.state.keepsStart() {
			p.become(other, deferred)
			p.recount(other)
		}
	}
}

// quotedView returns the plan at which a part was quoted, even if that was as an alternative or
// for fewer nodes. It may be nil.
func (p *Planner) quotedView(spec *wire.Part) *plan.Timeline {
	for _, pt := range append(p.waysOf(spec.Job), p.parts.byJob[spec.Job]) {
		if pt != nil && pt.spec.Way == spec.Way && pt.view != nil {
			return pt.view
		}
	}
	return nil
}

// standsBack reports whether a part whose turn has come should leave the nudge to another way of its workflow.
func (p *pass) standsBack(pt *part, at int64) bool {
	ways := p.planner.waysOf(workflowOf(pt.spec))
	if slices.ContainsFunc(ways, func(way *part) bool { return p.stateOf(way).keepsStart() || p.stateOf(way) == asked }) {
		return true
	}
	// The workflow's own part comes last in the queue, wherever it is in order of preference.
	own := p.planner.parts.byJob[pt.spec.CandidateOf]
	if !pt.isAlternative() || own == nil || own.hold != nil || own.spec.Way > pt.spec.Way {
		return false
	}
	ownAt := p.find(&own.Entry, 0)
	// One that a crowded pass has put off will nudge in a moment.
	return ownAt <= at && (p.worthANudge(own, ownAt) || p.stateOf(own) == deferred && p.turnHasCome(own, ownAt))
}

// extras is how many more nodes than it needs each piece would take.
func (pt *part) extras() []int32 {
	nodes := make([]int32, len(pt.spec.Pieces))
	for i, piece := range pt.spec.Pieces {
		nodes[i] = min(max(piece.MaxNodes-piece.Nodes, 0), 1<<24)
	}
	return nodes
}

// keepExtra reserves what is free of those, beside a start that the part keeps.
func (p *pass) keepExtra(pt *part, at int64) (spans []Span) {
	for i, piece := range pt.spec.Pieces {
		if piece.MaxNodes <= piece.Nodes || at > p.turnBy {
			continue
		}
		more := []plan.Need{{Classes: pt.Needs[i].Classes}}
		most := sort.Search(int(min(piece.MaxNodes-piece.Nodes, Total(p.planner.capacity))), func(n int) bool {
			more[0].Nodes = int32(n) + 1
			return !p.line.Fits(more, at, pt.Length)
		})
		more[0].Nodes = int32(most)
		if most > 0 {
			s := Span{Job: pt.ID, From: at, Until: at + pt.Length}
			s.Take, _ = p.line.Take(more, at, pt.Length, nil)
			s.reserve(&p.line.Timeline)
			spans = append(spans, s)
		}
	}
	return spans
}

// keptByAlternative returns what one of a part's alternatives keeps in this pass, or nil.
func (p *pass) keptByAlternative(pt *part) []Span {
	for _, other := range p.planner.parts.alternatives[pt.ID] {
		if p.stateOf(other) == pinned {
			return p.pinOf(other)
		}
		if p.stateOf(other) == offered && p.lastKept != nil && p.lastKept[0].Job == other.ID {
			return p.lastKept
		}
	}
	return nil
}
