package planner

import (
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// This file takes what the parent says about the parts that wait.

// Watch gives a part its place in the queue.
func (p *Planner) Watch(spec *wire.Part) {
	pt := p.partFor(spec)
	p.tellAgain(pt)
	p.become(pt, watching)
	p.recount(pt)
	p.saveNew(pt)
	p.Replan()
}

// Requeue has the part of an attempt that failed wait again, so that it never loses its place.
// Until the parent says otherwise, it is reserved from the start that it had.
func (p *Planner) Requeue(h *Hold) {
	pt := p.parts.byJob[h.Row.Part.Job]
	if pt == nil {
		pt = p.partFor(p.asRequeued(h))
		pt.presumed = true
	}
	if pt.hold == nil && h.Row.Committed != nil && !pt.spec.AtOnce {
		p.reserveFrom(pt, pt.spanFrom(h.Committed()))
		p.refile(pt)
	}
	p.Replan()
}

// Rank changes a part's priority. If that is news, it returns the part's hold, if any.
func (p *Planner) Rank(m *wire.Rank) *Hold {
	pt := p.parts.byJob[m.Job]
	if pt == nil || pt.Priority == m.Priority {
		return nil
	}
	p.retract(&pt.Entry)
	pt.Dequeue()
	pt.Priority = m.Priority
	p.seat(&pt.Entry)
	pt.Enqueue()
	p.weighDeferral(&pt.Entry)
	p.refile(pt)
	p.Replan()
	pt.Since = p.version
	if pt.saved {
		p.savePart(pt)
	}
	return pt.hold
}

// Withdraw takes a part that has no hold out of the queue.
func (p *Planner) Withdraw(job uint64) {
	if pt := p.parts.byJob[job]; pt != nil && pt.hold == nil {
		p.removePart(pt)
	}
}

// Decline follows a quote that led to no hold.
func (p *Planner) Decline(m *wire.Decline) {
	pt := p.parts.byJob[m.Job]
	switch {
	case pt == nil:
		return
	case m.Lone && pt.state == offered:
		p.endLoneOffer(pt)
	case m.Lone:
	case pt.hold != nil:
		p.MoveFailed(pt.hold)
	case m.Apart && (pt.isTenant() || pt.aimed && pt.From <= int64(p.env.Now().Add(core.StartWindow))):
		// Its joint start is due, so only undecided room can have kept the quotes apart.
		p.become(pt, deferred)
	case m.Apart:
		pt.apart = true
		p.rest(pt, apartRest)
	case pt.state == pinned:
		p.become(pt, awaitingPartners)
	}
	p.recount(pt)
	p.ReplanSoon()
}

// endLoneOffer lets the next in line have the room.
func (p *Planner) endLoneOffer(pt *part) {
	if all, now := &p.parts, p.env.Now(); pt.hold == nil {
		if all.declinedAt == 0 || now.Sub(all.declinedAt) > 2*keepFor {
			all.declinedAt = now
		} else if now.Sub(all.declinedAt) >= keepFor {
			all.lapsed, all.declinedAt = true, 0
		}
	}
	p.become(pt, awaitingPartners)
	p.ReplanFor(&pt.Entry)
}

// Unwatched reports whether a part is being asked about with no client waiting.
func (e *Entry) Unwatched() bool { return e.part.ask.GetUnwatched() }

// Part returns a workflow's entry, or nil if it is not in the queue.
func (p *Planner) Part(job uint64) *Entry {
	if pt := p.parts.byJob[job]; pt != nil {
		return &pt.Entry
	}
	return nil
}

// Waiting counts the parts that have no hold.
func (p *Planner) Waiting() int { return len(p.parts.byJob) - len(p.holds.placed) }

// ParentConnected begins a session. Nudges may have been lost with the last one.
func (p *Planner) ParentConnected() {
	p.parts.session, p.parts.heard = p.parts.session+1, 0
	p.parts.linked, p.parts.unsaved.lacking = true, false
	p.surveyor.forget()
	for _, h := range p.holds.placed {
		p.become(h.part, watching)
	}
	p.Replan()
}

// ParentLost drops the questions that nobody is left to hear the answers to.
func (p *Planner) ParentLost() {
	p.parts.linked = false
	for _, pt := range p.parts.asks {
		p.become(pt, awaitingPartners)
	}
	p.dropAnsweredAsks()
	p.dropTenantsAsks()
}

// WithdrawUnmentioned withdraws the parts that only older sessions mentioned, but for bookings.
func (p *Planner) WithdrawUnmentioned() { p.withdrawBefore(p.parts.session) }

// WithdrawAll withdraws every part that has no hold, but for bookings.
func (p *Planner) WithdrawAll() {
	p.parts.unsaved.lacking = false
	p.saveUnsaved(0, nil)
	p.withdrawBefore(p.parts.session + 1)
	p.Replan()
}

// withdrawBefore goes on in later batches if there are many.
func (p *Planner) withdrawBefore(session uint64) {
	var stale []*part
	for at := p.parts.byMention.Front(); at != nil && len(stale) < entriesInBatch; at = at.Next() {
		pt := at.Value.(*part)
		if pt.session >= session {
			break
		}
		if pt.hold == nil && !pt.spec.Booked {
			stale = append(stale, pt)
		}
	}
	for _, pt := range stale {
		p.removePart(pt)
	}
	if len(stale) == entriesInBatch {
		p.timers.Set(&p.parts.withdrawal, p.env.Now().Add(time.Millisecond), func() { p.withdrawBefore(session) })
	}
}
