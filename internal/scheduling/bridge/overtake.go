package bridge

import (
	"cmp"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// A workflow cannot move while any of its clusters tests a hold, which may take a whole cycle of backfill. Nodes that come free
// meanwhile would go to lower jobs, though a hold on free nodes needs no pass. So a cluster on which the part comes to have room at
// once tells the parent, which drops the start if that has yet to be promised. journal/overtaking-a-test.md has the other designs.

// A lookout is kept for the newest of a hold's claims, for as long as that may be in a test.
type lookout struct {
	revision uint32
	// soonest is the best start that this cluster had for the part when the claim was made.
	soonest core.Time
	told    bool
}

// lookOut is part of each review.
func (b *book) lookOut(h *hold) {
	c, now, spec := cmp.Or(h.row.Tentative, h.row.Committed), b.env.Now(), h.row.Part
	if h.row.Phase != placed || spec.FixedStart || c == nil || !b.fresh() || now > core.Time(c.Placed).Add(b.view.Cycle+passTime) {
		return
	}
	l := &h.lookout
	if l.revision != c.Revision {
		*l = lookout{revision: c.Revision, soonest: b.line.parts[h.id.Job].outlook.start}
	}
	if l.told {
		return
	}
	o := b.line.lookAtRank(spec)
	if l.told = o.turn && o.start <= now.Add(b.view.lead(spec)+launchAhead) && l.soonest.Sub(o.start) >= core.MoveGain(l.soonest.Sub(now)); l.told {
		b.link.Send(&wire.ToParent{Body: &wire.ToParent_Nudge{Nudge: &wire.Nudge{Job: h.id.Job, Revision: c.Revision, Overtaken: true}}})
	}
}

// overtake gives up a first hold that is still in its test. Only this cluster knows that its start can have been promised to nobody.
func (b *book) overtake(h *hold, revision uint32) {
	if c := h.row.Committed; h.row.Kept == 0 && c.GetRevision() == revision && !h.queued() && !h.hasPassed(c.Reservation) {
		b.giveUp(h, "nodes have come free for an earlier start")
	}
}
