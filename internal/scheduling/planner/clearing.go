package planner

import (
	"cmp"
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/timers"
	"tutti/internal/scheduling/plan"
)

// A hold that evicts is cleared before it names any node. Its victims are chosen only then, from what is running, so
// none is saved. It is looked at again until it has its nodes, and evicts more if some of those fail.

// clearingPause is the least time between two such looks.
const clearingPause = 500 * time.Millisecond

type clearing struct {
	evictor Evictor
	// parts are those that evict, with holds or without.
	parts []*part
	// due is set when some hold's next look has come.
	due   bool
	timer timers.Timer
	// resume is the place in parts at which a long batch stopped.
	resume int
	// longestGrace is that of any run so far. The site's limit may have been lowered since.
	longestGrace time.Duration
}

// NoteGrace takes that of a preemptible run.
func (p *Planner) NoteGrace(grace time.Duration) {
	p.clearing.longestGrace = max(p.clearing.longestGrace, grace)
}

// LetEvict takes the parent's word that every cluster has committed a revision of a hold. The caller saves it.
func (p *Planner) LetEvict(h *Hold, revision uint32) {
	h.Row.EvictsFor = revision
	p.Replan() // A part that needs no victims offers to move, in case its partners' leave early.
	p.lookAgain()
}

// LayCleared is Lay for a hold that has just been cleared. That may come in the middle of a move's round, which must go on.
func (p *Planner) LayCleared(h *Hold) {
	p.laySpans(h)
	p.Replan()
	if h.part.state != asked && h.part.state != pinned {
		p.become(h.part, watching)
	}
}

// lookAgain follows a change to the room that the holds which evict compete for.
func (p *Planner) lookAgain() {
	for _, pt := range p.clearing.parts {
		if pt.hold != nil && pt.hold.Uncleared() {
			pt.hold.nextLook, p.clearing.due = 0, true
		}
	}
}

// Uncleared reports whether the hold may still count on the nodes of runs that have not been told to stop.
func (h *Hold) Uncleared() bool { return h.Row.Part.Evicts && !h.Row.Committed.GetCleared() }

// unclearedSpans returns what those holds take, but for one.
func (p *Planner) unclearedSpans(except *Hold) (spans []Span) {
	for _, pt := range p.clearing.parts {
		if h := pt.hold; h != nil && h != except && h.Uncleared() {
			spans = append(spans, h.spans...)
		}
	}
	return spans
}

// liftUncleared takes them off base, which is then short only where nodes have failed. It returns what undoes that.
func (p *Planner) liftUncleared() (undo func()) {
	spans := p.unclearedSpans(nil)
	swap(p.base, spans, nil)
	return func() { swap(p.base, nil, spans) }
}

// ClearHolds tells the victims whose time has come. It must wait until it is known which nodes are up.
func (p *Planner) ClearHolds(now core.Time) {
	c, next := &p.clearing, core.Never
	if !c.due {
		return
	}
	p.NextStage()
	parts, first := c.parts, c.resume
	c.resume = 0
	for i := range parts {
		at := (first + i) % len(parts)
		h := parts[at].hold
		if h == nil || h.Row.Tentative != nil || h.Uncleared() && h.Row.EvictsFor != h.Row.Committed.Revision {
			continue
		}
		if h.nextLook <= now && !p.MayStep() {
			c.resume, next = at, p.env.Now().Add(time.Millisecond)
			break
		} else if h.nextLook <= now {
			h.nextLook = now.Add(max(clearingPause, p.clearHold(h, int64(now))))
		}
		next = min(next, h.nextLook)
	}
	if c.due = false; next != core.Never {
		p.timers.Set(&c.timer, next, func() { c.due = true })
	}
}

// clearHold returns how long the next look at a hold may wait.
func (p *Planner) clearHold(h *Hold, now int64) (wait time.Duration) {
	claim, held := h.Row.Committed, h.Committed()
	own := gap{line: p.base, needs: exactly(held.Take), from: max(now, min(held.From, cmp.Or(claim.ClearBy, held.From))), until: held.Until}
	if wait = time.Duration(own.from-now) - max(p.policy.MaxGrace, p.clearing.longestGrace) - p.LongestTail() - 2*tellingTime; wait > 0 {
		return wait
	}
	take := p.takeWithoutVictims(h, own)
	if !slices.Equal(take, held.Take) {
		defer p.AsTenant(h.part.ID)()
		defer lift(p.base, overbooked(p.reservations.list[:p.housing(h.part.ID)], held.Take))()
		take = p.takeWithoutVictims(h, own)
	}
	if take != nil {
		if !claim.Cleared || !slices.Equal(take, held.Take) {
			p.clearing.evictor.Clear(h, take, nil)
		}
		return 0
	}
	victims := p.listVictims(now)
	own.line = p.clearingLine(h, now)
	chosen, take := p.chooseVictims(h, own, victims, now)
	if take != nil && claim.ClearBy == 0 {
		swap(own.line, nil, p.unclearedSpans(h))
		own.needs = exactly(take)
		wait = p.patience(own, chosen, now)
	}
	if news := chosen != nil || !claim.Cleared; take != nil && wait <= 0 && news {
		p.clearing.evictor.Clear(h, take, chosen)
		p.strike(chosen)
	}
	return wait
}

// takeWithoutVictims returns the nodes that a hold has as things are, or nil. Those that come a moment late are still in time.
func (p *Planner) takeWithoutVictims(h *Hold, own gap) []int32 {
	swap(own.line, h.spans, nil)
	defer swap(own.line, nil, h.spans)
	if h.Row.Committed.Cleared {
		own.from += int64(core.ArmAhead)
	}
	if own.lacks() > 0 {
		own.needs = p.anyNodes(h, nil)
	}
	return own.take()
}

// clearingLine returns what a hold must fit beside. It evicts for no other that has yet to be cleared.
func (p *Planner) clearingLine(h *Hold, now int64) *plan.Timeline {
	line := p.base.Clone()
	swap(line, append(p.unclearedSpans(h), h.spans...), nil)
	for _, f := range p.holds.fallbacks {
		if f.hold.Row.Part.Job != h.part.ID {
			swap(line, nil, f.spans)
		}
	}
	if p.index.topPriority() <= h.part.Priority || h.part.isTenant() {
		return line
	}
	s := &sweep{}
	s.beginPlan(p, now)
	s.line.Reset(line, now)
	s.reserveAbove(h.part.Priority)
	return &s.line.Timeline
}

// chooseVictims returns the cheapest of those that give a hold its nodes soonest, and those nodes. They may come too
// late for its start, and are then there for its next try.
func (p *Planner) chooseVictims(h *Hold, own gap, victims []Victim, now int64) (chosen []Victim, take []int32) {
	if chosen, take = own.cheapest(victims); take == nil {
		last := max(own.from, h.Committed().From) + int64(core.ArmAhead)
		for _, v := range victims {
			last = max(last, v.goneAt())
		}
		own.needs = p.anyNodes(h, nil)
		if own.from = own.soonest(p.freedIn(0, now), last); own.from == plan.Never {
			return nil, nil
		}
		chosen, take = own.cheapest(victims)
	}
	if h.Row.Committed.Prolog && chosen != nil {
		chosen = own.withSpares(chosen, take, victims)
	}
	return chosen, take
}

// withSpares returns the victims that also free some spares for prologs that fail, unless that empties over a quarter more than is asked.
func (g gap) withSpares(chosen []Victim, take []int32, victims []Victim) []Victim {
	nodes, take := Total(take), slices.Clone(take)
	take[slices.Index(take, slices.Max(take))] += min(SparesFor(nodes), nodes/4)
	g.needs = exactly(take)
	more, _ := g.cheapest(victims)
	var emptied int32
	for _, v := range more {
		emptied += v.nodes()
	}
	if more == nil || emptied > nodes+nodes/4 {
		return chosen
	}
	return more
}

// patience returns how long the chosen may run on before the next look, or zero if they must be told now. The gap's
// line has every hold, since others that have yet to be cleared may count on the same victims.
func (p *Planner) patience(g gap, chosen []Victim, now int64) time.Duration {
	gone := now
	for _, v := range chosen {
		gone = max(gone, v.goneAt())
	}
	for wait := time.Duration(g.from-gone) - tellingTime; wait >= clearingPause; wait /= 2 {
		if g.soonest(p.freedIn(wait+tellingTime, now), g.from) != plan.Never {
			return wait
		}
	}
	return 0
}

// keptClear returns the time before its lead for which a claim keeps the nodes that are emptied for it. It can
// then start as soon as its partners are ready.
func (h *Hold) keptClear(c *Claim) []Span {
	span := h.SpanOf(c)
	if span.From, span.Until = c.GetClearBy(), span.From; span.From == 0 || span.empty() || h.part == nil {
		return nil
	}
	return []Span{span}
}

// refitOverVictims lays down again the holds that have yet to be cleared, once all others have their room. It returns those that have none.
func (p *Planner) refitOverVictims(holds []*Hold, down []int32, changed func(*Hold)) (left []*Hold) {
	if len(holds) == 0 {
		return nil
	}
	spans := givenUpBy(p.listVictims(int64(p.env.Now())))
	swap(p.base, spans, nil)
	defer swap(p.base, nil, spans)
	return slices.DeleteFunc(holds, func(h *Hold) bool { return p.refit(h, down, changed, p.anyNodes) })
}
