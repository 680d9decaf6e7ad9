package planner

import (
	"math"
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/plan"
)

// A Claim is nodes of each lot, held for a start.
type Claim = rows.ChildHold_Claim

// A Hold is the room that one attempt of a workflow has in the plan. Until it is armed,
// it has a part in the queue and spans in base. From then on it has only spares.
type Hold struct {
	// Row belongs to the caller. The planner changes only which lots its claims take.
	Row *rows.ChildHold

	part         *part
	spans, spare []Span
	// movesUntil is the time from which the start can no longer come earlier.
	movesUntil int64
	// doubtedIn is the session in which the parent was told that its hope is lost.
	doubtedIn uint64
	// doubtAt is when it will be, unless the hope has room again or is replaced.
	doubtAt int64
	// rousedAt is when the end of a run last had it claim room for its hope's sake.
	rousedAt core.Time
	// rest is how long it waited after its last failed move.
	rest time.Duration
	// reachedAt is when it was laid, or a pass last came to it.
	reachedAt int64
	// roomAt is when other holds may next be moved, to make up nodes that it has lost.
	roomAt int64
	// foundBySurvey is set from a survey's nudge until the next quote from the background.
	foundBySurvey bool
	// ousted is set while it is listed as such.
	ousted bool
	// nextLook is when it is next considered whom it must evict.
	nextLook core.Time
	// slot is its index in the list of placed holds, or of armed ones.
	slot int
}

type holds struct {
	// placed lists the holds that are in base, and covered those of them that have
	// spares for a shortfall. armed lists those that are about to turn into runs.
	placed, covered, armed []*Hold
	armedByJob             map[uint64]*Hold
	fallbacks              []fallback
	// No hold has a priority below floor, if it is placed or has a fallback.
	floor int64
	// No placed hold that may move has a priority above ceiling.
	ceiling int64
	// No hold may hope from hopeUntil on.
	hopeUntil int64
	// The last whole pass began at passedAt. unreached is set if it stopped short of a hold that claims room.
	passedAt  int64
	unreached bool
	rousing   rousing
	deep      deepMoves
	reruns    []*rerun
	ousted    ousted
	// relaid is set from when room has been made, until the spares have followed.
	relaid bool
	// scratch is memory that coverShortfalls reuses.
	scratch plan.Timeline
}

// SpanOf returns the room that one of the hold's claims takes.
func (h *Hold) SpanOf(b *Claim) Span { return spanOfClaim(h.Row.Part, b) }

func spanOfClaim(spec *wire.Part, b *Claim) Span {
	from := b.GetStart() - int64(core.ArmAhead) - b.GetLead()
	return Span{spec.Job, from, from + b.GetLead() + int64(core.HoldLength(time.Duration(spec.Limit))) + b.GetTail(), b.GetTake()}
}

// Committed returns the span of the committed claim.
func (h *Hold) Committed() Span { return h.SpanOf(h.Row.Committed) }

func (p *Planner) spareOf(h *Hold, c *Claim) []Span {
	if c.GetNoSpare() {
		return nil
	}
	return append(p.spareFor(h.Row.Part.Job, h.SpanOf(c).From, c), h.keptClear(c)...)
}

// Claims returns those that there are, with the committed one first.
func (h *Hold) Claims() []*Claim {
	return slices.DeleteFunc([]*Claim{h.Row.Committed, h.Row.Tentative}, func(b *Claim) bool { return b == nil })
}

// Placed lists the holds that are not yet armed. The caller must not change it.
func (p *Planner) Placed() []*Hold { return p.holds.placed }

// Armed lists the holds that are armed, and have not been released.
func (p *Planner) Armed() []*Hold { return p.holds.armed }

// ArmedFor returns a workflow's hold among those, or nil.
func (p *Planner) ArmedFor(job uint64) *Hold { return p.holds.armedByJob[job] }

// AddHold gives a new hold its part's place in the queue. Lay follows.
func (p *Planner) AddHold(h *Hold) {
	h.part = p.partFor(h.Row.Part)
	p.setHold(h.part, h)
	p.holds.placed = with(p.holds.placed, h)
	p.holds.hopeUntil = max(p.holds.hopeUntil, h.Row.Hope.GetUntil())
}

// Lay makes the plan agree with the hold's claims.
func (p *Planner) Lay(h *Hold) {
	had, before := h.spans, p.memo
	p.lift(h)
	p.laySpans(h)
	p.keepMemo(h, had, before)
	p.holds.rousing.freed = p.holds.rousing.freed || len(had) > 0 && had[0].Until > h.spans[0].Until
	p.holds.note(h)
	h.reachedAt = int64(p.env.Now())
	if h.Row.Committed != nil {
		if h.Row.Tentative == nil && !h.isFixed() {
			h.movesUntil = h.Committed().From - int64(core.MoveGain(0))
		}
		if h.part.state != asked { // The parent's round waits for that quote.
			p.become(h.part, watching)
		}
	}
}

// note widens floor and ceiling for a placed hold.
func (all *holds) note(h *Hold) {
	all.floor = min(all.floor, h.part.Priority)
	if !h.Row.Part.FixedStart {
		all.ceiling = max(all.ceiling, h.part.Priority)
	}
}

func (p *Planner) laySpans(h *Hold) {
	claims := h.Claims()
	spans := []Span{h.SpanOf(claims[0])}
	p.setSpare(h, p.spareOf(h, claims[0]))
	for _, move := range claims[1:] {
		spans = append(spans, h.SpanOf(move).beyond(spans[0])...)
	}
	p.setSpans(h, spans)
}

// lift undoes Lay.
func (p *Planner) lift(h *Hold) {
	p.setSpans(h, nil)
	p.setSpare(h, nil)
	h.movesUntil = math.MinInt64
	h.nextLook, p.clearing.due = 0, p.clearing.due || h.Row.Part.Evicts
	p.ReplanSoon()
}

// Unbook takes a hold out of the plan. Its part waits again.
func (p *Planner) Unbook(h *Hold) { p.setHold(p.unbook(h), nil) }

// Retire takes a hold out of the plan, and its part out of the queue.
func (p *Planner) Retire(h *Hold) { p.removePart(p.unbook(h)) }

func (p *Planner) unbook(h *Hold) *part {
	pt := h.part
	p.lift(h)
	p.holds.placed, h.part = without(p.holds.placed, h), nil
	return pt
}

// Arm keeps spares for a retired hold whose nodes have been named, until Disarm.
func (p *Planner) Arm(h *Hold) {
	p.holds.armed, p.holds.armedByJob[h.Row.Part.Job] = with(p.holds.armed, h), h
	p.setSpare(h, p.spareOf(h, h.Row.Committed))
}

// Disarm gives up a hold's spares.
func (p *Planner) Disarm(h *Hold) {
	p.holds.armed = without(p.holds.armed, h)
	if job := h.Row.Part.Job; p.holds.armedByJob[job] == h {
		delete(p.holds.armedByJob, job)
	}
	p.setSpare(h, nil)
	p.ReplanSoon()
}

func with(holds []*Hold, h *Hold) []*Hold {
	h.slot = len(holds)
	return append(holds, h)
}

// without puts the last of a list in a hold's place, if it has one there.
func without(holds []*Hold, h *Hold) []*Hold {
	last := len(holds) - 1
	if h.slot > last || holds[h.slot] != h {
		return holds
	}
	holds[h.slot], holds[last].slot = holds[last], h.slot
	return slices.Delete(holds, last, last+1)
}

// Choose returns the claim for a part to start at a time, or nil if it has no room then.
// h is the hold that would move, or nil for an attempt's first.
//
// The quote has kept the start clear of higher jobs' reserved starts, so it is
// refused only for nodes that are really taken. Lower holds that have those are displaced.
// Or it is refused in a long batch, and the parent asks again.
func (p *Planner) Choose(spec *wire.Part, h *Hold, start int64) *Claim {
	if costly := spec.Evicts || p.reservations.list != nil; costly && !spec.Booked && !p.MayStep() {
		return nil
	}
	if !p.memo.laid && (h != nil || p.memo.rooms[roomKey{spec.Reservation, false}] == nil) {
		p.layReservations()
	}
	view := p.quotedView(spec)
	pt := p.partFor(spec)
	if !p.admitInTime() && pt.seat != nil && h == nil || pt.hold != h || pt.capped() || pt.isLate() {
		return nil
	}
	claim, way := p.chooseNodes(pt, view, start)
	for _, o := range way {
		p.clearAway(o, pt.Priority)
	}
	if h == nil {
		p.expectStep()
	}
	p.singleOut(pt)
	p.become(pt, offered)
	p.ReplanSoon()
	return claim
}

// chooseNodes prefers those that were free at the part's rank. It also returns what must give way.
func (p *Planner) chooseNodes(pt *part, view *plan.Timeline, start int64) (claim *Claim, way []*obstacle) {
	if pt.isTenant() {
		return p.chooseInRoom(pt, start), nil
	} else if pt.seeksVictims() {
		return p.chooseOverVictims(pt, view, start), nil
	}
	defer lift(p.base, p.overbookedFor(pt))()
	m := pt.Margins()
	from := start - int64(core.ArmAhead+m.Lead)
	now, until := int64(p.env.Now()), from+int64(core.HoldLength(pt.Limit()))+m.total()
	var lower []*obstacle
	if start+int64(core.ArmAhead) >= now { // or it is too late to be armed
		lower = below(p.obstaclesFor(pt.clout()), pt.clout(), max(from, now), until)
	}
	from = max(from, now)
	if pt.hold != nil {
		held := pt.hold.Committed()
		held.release(p.base)
		defer held.reserve(p.base)
	}
	lines := []*plan.Timeline{p.base, view}
	if len(lower) > 0 {
		lines[0] = p.base.Clone()
		swap(lines[0], spansOf(slices.DeleteFunc(slices.Clone(lower), func(o *obstacle) bool { return o.kind != claimed })), nil)
	}
	needs := p.lots.Needs(pt.Needs)
	free := func() []int32 {
		counts := lines[0].Free(from, until, nil)
		for _, line := range lines[1:] {
			lesser(counts, line.Free(from, until, nil))
		}
		return counts
	}
	fits := func() bool { return plan.Enough(needs, free()) }
	if view == nil || !fits() {
		lines = lines[:1]
	}
	if !fits() {
		return nil, nil
	}
	way = putBack(lower, fits, lines...)
	claim = m.allowIn(&Claim{Start: start, Take: takeFrom(needs, free())})
	// Where no node is left for a spare, it is kept all the same, in case one comes free.
	claim.NoSpare = view != nil && p.hasSpare(lines[0], from, claim) && !p.hasSpare(view, from, claim)
	return claim, way
}

// hasSpare reports whether a line has room for the spare of a hold, beside the hold itself.
func (p *Planner) hasSpare(line *plan.Timeline, from int64, c *Claim) bool {
	for _, spare := range p.spareFor(0, from, c) {
		for lot, free := range line.Free(spare.From, spare.Until, nil) {
			if spare.Take[lot] > 0 && free < c.Take[lot]+spare.Take[lot] {
				return false
			}
		}
	}
	return true
}

// NodesToArm splits a hold's nodes among its pieces, given the idle nodes of each lot. If
// some have failed, it takes others that nothing else has claimed. It returns nil if too few are left,
// or if a booking or a higher priority now needs them, or before its span if anything else may.
func (p *Planner) NodesToArm(h *Hold, idle []int32, now core.Time) [][]int32 {
	held, needs := h.Committed(), p.lots.Needs(h.part.Needs)
	early := int64(now) < held.From
	if h.Row.Part.Evicts { // It may have been given nodes that come a moment late, as a window ends.
		idle = slices.Clone(idle)
		for lot := range idle {
			if !p.Open(lot, int64(now)+1) {
				idle[lot] = 0
			}
		}
	}
	if h.Uncleared() || !plan.Enough(needs, idle) || p.RobsAnother(h, h.spans, int64(now)) || early && !p.hasRoomBefore(h, int64(now)) {
		return nil
	}
	if takes, ok := plan.Assign(needs, lesser(slices.Clone(held.Take), idle)); ok {
		return takes
	}
	defer p.AsTenant(h.part.ID)()
	room := p.base.Free(int64(now), held.Until, nil)
	for lot, n := range held.Take {
		room[lot] = max(0, room[lot]) + n
	}
	takes, _ := plan.Assign(needs, lesser(room, idle))
	return takes
}

// takeFrom returns the nodes of each class that needs would take together, or nil.
func takeFrom(needs []plan.Need, free []int32) []int32 {
	takes, ok := plan.Assign(needs, free)
	if !ok {
		return nil
	}
	for _, take := range takes[1:] {
		for class, n := range take {
			takes[0][class] += n
		}
	}
	return takes[0]
}

// lesser lowers a to b wherever b is less.
func lesser(a, b []int32) []int32 {
	for class := range a {
		a[class] = min(a[class], b[class])
	}
	return a
}
