package planner

import (
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/scheduling/plan"
)

// A part that evicts is planned as if every preemptible run ended after its grace. The invariants:
//  1. Its quotes, openings, reserved start and moves have those runs lifted. No other entry counts on their nodes before they are told to stop.
//  2. Its hold is laid in full, over the runs. The plan is overbooked until the hold is cleared, so nothing new
//     starts there, and a node that comes free by itself spares a victim.
//  3. It displaces no hold.

// tellingTime is what a quote allows for agreeing on a start, and for telling the victims.
const tellingTime = time.Second

// A Victim is a running attempt that may be preempted.
type Victim struct {
	// Spans are those of its runs, each from when its nodes would be free if it were told now.
	Spans []Span
	// Loss is the node-seconds of work that it would have lost by then, on all its clusters.
	Loss float64
	// Up to GoodUntil, time only moves the spans' beginnings, and Work gives the loss.
	GoodUntil int64
	Work      Work
}

// Work is what an attempt has been doing, on so many nodes.
type Work struct {
	Nodes int32
	Since int64
	Grace time.Duration
}

// LostAt returns the node-seconds that are in vain if it is told to stop at a time.
func (w Work) LostAt(now int64) float64 {
	return float64(w.Nodes) * (max(time.Second, time.Duration(now-w.Since)) + w.Grace).Seconds()
}

// Job is the id of the victim's job.
func (v Victim) Job() uint64 { return v.Spans[0].Job }

func (v Victim) goneAt() int64 { return v.Spans[0].From }

func (v Victim) nodes() (nodes int32) {
	for _, s := range v.Spans {
		nodes += Total(s.Take)
	}
	return nodes
}

// An Evictor stops runs for the holds that evict.
type Evictor interface {
	// Preemptible lists the jobs that have such runs, and Staging those that have such stage-ins, in any order.
	Preemptible() []uint64
	Staging() []uint64
	VictimsOf(job uint64, now int64) []Victim
	// Clear tells a hold's victims to stop, if it has any, and saves its committed claim as cleared for some nodes of each lot.
	Clear(h *Hold, take []int32, victims []Victim)
}

// EvictWith must come before any part that evicts.
func (p *Planner) EvictWith(e Evictor) { p.clearing.evictor = e }

// VictimsChanged follows news of a preemptible run or stage-in.
func (p *Planner) VictimsChanged() {
	p.memo = memo{}
	if len(p.reservations.tenants) > 0 || slices.ContainsFunc(p.clearing.parts, (*part).seeksVictims) {
		p.ReplanSoon()
	}
}

// LongestTail bounds how long a node takes to come free once its run has ended.
func (q *Queue) LongestTail() (tail time.Duration) {
	for _, m := range q.margins {
		tail = max(tail, m.Tail)
	}
	return tail
}

// seeksVictims is false of a part that has its own already, or soon will. It then moves only to room that is free.
func (pt *part) seeksVictims() bool {
	return pt.spec.Evicts && (pt.hold == nil || pt.hold.Row.Emptied == 0 && pt.hold.Claims()[0].ClearBy == 0)
}

// givenUpBy returns the spans that some victims would give up.
func givenUpBy(victims []Victim) (spans []Span) {
	for _, v := range victims {
		spans = append(spans, v.Spans...)
	}
	return spans
}

// evictable is the runs that a quote for a part that evicts may overlook. It never changes.
type evictable struct {
	// line has them as free nodes, and any is set unless there are none.
	line *plan.Timeline
	any  bool
	// The line does not rise after lastRise.
	lastRise int64
}

func (p *Planner) evictable(now int64) evictable {
	if p.memo.evictable == nil {
		freed := p.freedIn(tellingTime, now)
		e := &evictable{line: p.uncovered(freed, p.reservations.list), lastRise: plan.Never}
		if e.line == freed {
			e.lastRise = now
			for _, v := range p.listVictims(now) {
				for _, s := range v.Spans {
					e.lastRise = max(e.lastRise, s.From+int64(tellingTime))
				}
			}
		}
		for lot := range int32(len(p.capacity)) {
			e.any = e.any || e.line.StepEnd(lot, now) != plan.Never
		}
		p.memo.evictable = e
	}
	return *p.memo.evictable
}

func (s *sweep) spansOfVictims(e evictable) []Span {
	if !e.any {
		return nil
	}
	return clipToFree(e.line, Span{From: s.now, Until: plan.Never, Take: s.capacity})
}

// overlooked is all that would give way to a part.
type overlooked struct {
	spans   []Span
	victims evictable
}

func (o overlooked) any() bool { return o.spans != nil || o.victims.any }

// over runs look with that off the line.
func (s *sweep) over(o overlooked, look func()) {
	s.overVictims(o.victims, func() { s.without(o.spans, look) })
}

func (s *sweep) overVictims(victims evictable, look func()) {
	if !victims.any {
		look()
	} else {
		s.line.With(&s.overlay, victims.line, look)
	}
}

func (s *sweep) mayEvict(w waiter) bool {
	return s.evictable.any && w.part != nil && w.part.spec.Evicts
}

// firstOverVictims returns a waiting part's first room from a time on. Like its hold, that overbooks the line.
func (s *sweep) firstOverVictims(e *Entry, from int64) (room Span) {
	s.overVictims(s.evictable, func() {
		if at, ok := s.line.Earliest(e.Needs, from, s.limit(), e.Length); ok {
			room = Span{Job: e.ID, From: at, Until: at + e.Length}
			room.Take, _ = s.line.Take(e.Needs, at, e.Length, nil)
		}
	})
	return room
}

// awaitingVictims returns as much of the other holds that have yet to be cleared as victims can make room for.
func (p *Planner) awaitingVictims(h *Hold) (spans []Span) {
	now, others := int64(p.env.Now()), p.unclearedSpans(h)
	if others == nil {
		return nil
	}
	wanted, victims := p.blankLine(), p.evictable(now).line
	swap(wanted, others, nil)
	for _, s := range clipToFree(wanted, p.everything(now)) {
		if within(s.Take, victims.Free(s.From, s.Until, nil)) {
			spans = append(spans, s)
		} else {
			spans = append(spans, clipToFree(victims, s)...)
		}
	}
	return spans
}

// evictableFor is yieldingTo for a part that evicts. It also overlooks endings, the spares of bookings and
// tenants, and what lower ones keep and have not been promised.
func (p *pass) evictableFor(pt *part) overlooked {
	var spans []Span
	state := p.stateOf(pt)
	if looks := state == asked || pt.claimsRoom(p.now) || pt.hold == nil && state.inLine(); !looks {
		return overlooked{}
	}
	if pt.hold != nil && state != asked { // Each looks at all the others, so only the first may seek a move over them.
		if p.urgentLifts <= 0 {
			return overlooked{}
		}
		p.urgentLifts -= len(p.planner.holds.placed)
	}
	if p.quotes {
		spans = p.planner.endedRoom(p.now)
	}
	for _, other := range p.planner.parts.pinned {
		if p.quotes && other.Priority < pt.Priority && !other.spec.Booked {
			spans = append(spans, other.pin...)
		}
	}
	for _, h := range p.planner.holds.placed {
		if (h.firmness() < pt.Priority || h.firmness() >= yieldsToBookings) && (p.quotes || !h.isUndecided(p.now)) {
			spans = append(spans, h.spare...)
		} else if claim := h.Row.Committed; h != pt.hold && h.firmness() == pt.Priority && h.Uncleared() && claim != nil && claim.ClearBy == 0 {
			spans = append(spans, h.spare...) // It waits for something else, and can evict more if a node fails.
		}
	}
	if spans = append(spans, p.planner.forRuns...); !pt.seeksVictims() {
		return overlooked{spans: append(spans, p.planner.overbookedFor(pt)...)}
	}
	if p.evictable.line == nil {
		p.evictable = p.planner.evictable(p.now)
	}
	return overlooked{spans, p.evictable}
}

// clearBy is that of a quote, for a part whose span would begin at a time.
func (p *pass) clearBy(pt *part, at int64) int64 {
	if !pt.spec.Evicts || at != p.now && at-int64(core.ArmAhead) > p.evictable.lastRise {
		return 0
	}
	return clearByOf(p.evictable.line, len(p.capacity), at, p.now)
}

// clearByOf returns a start, if it is now or victims' leaving sets it. Their line may be nil.
func clearByOf(victims *plan.Timeline, lots int, at, now int64) int64 {
	const near = int64(core.ArmAhead)
	if at == now {
		return at
	}
	for lot := int32(0); victims != nil && int(lot) < lots; lot++ {
		for step := victims.StepEnd(lot, at-near-1); step-near <= at && step != plan.Never; step = victims.StepEnd(lot, step) {
			if victims.Lowest(lot, step, step) > victims.Lowest(lot, step-1, step) {
				return at
			}
		}
	}
	return 0
}

// chooseOverVictims is chooseNodes for a part that seeks them. It takes the lots of the cheapest.
func (p *Planner) chooseOverVictims(pt *part, view *plan.Timeline, start int64) *Claim {
	claim, now := pt.Margins().allowIn(&Claim{Start: start}), int64(p.env.Now())
	span := spanOfClaim(pt.spec, claim)
	g := gap{line: p.base.Clone(), needs: p.lots.Needs(pt.Needs), from: max(now, span.From), until: span.Until}
	if pt.hold != nil {
		pt.hold.Committed().release(g.line)
	}
	if view != nil {
		g.most = view.Free(g.from, g.until, nil)
	}
	victims := p.listVictims(now)
	_, claim.Take = g.cheapest(victims)
	if g.most = nil; claim.Take == nil {
		_, claim.Take = g.cheapest(victims)
	}
	return claim
}
