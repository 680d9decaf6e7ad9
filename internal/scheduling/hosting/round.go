package hosting

import (
	"slices"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
)

const (
	guestsInBatch = 256
	roundPause    = time.Millisecond
)

// A round brings a home's guests into line with its partnership, in slices. It saves no progress, since a new leader makes one of its own.
type round struct {
	left  []*guest
	pause timers.Timer
}

// tendAll begins one, with the guests that have attempts.
func (o *home) tendAll() {
	var held, others []*guest
	for _, l := range o.links {
		for _, g := range sorted(l.guests) {
			if len(g.attempts) > 0 {
				held = append(held, g)
			} else {
				others = append(others, g)
			}
		}
	}
	o.round.left = slices.Concat(held, others)
	o.tendSome()
}

func (o *home) tendSome() {
	r := &o.round
	n := min(len(r.left), guestsInBatch)
	for _, g := range r.left[:n] {
		if o.byID[g.row.Id] == g {
			g.tend()
			g.tellIfParted()
		}
	}
	if r.left = r.left[n:]; len(r.left) > 0 {
		o.timers.Set(&r.pause, o.env.Now().Add(roundPause), o.tendSome)
	} else {
		r.left = nil
	}
}

// tendFirst keeps an order from starting a guest that a round has yet to dismiss.
func (l *link) tendFirst(sent *wire.ToChild) {
	if len(l.round.left) == 0 {
		return
	}
	job, _, _ := l.subjectOf(sent)
	if g := l.guests[owner(job)]; g != nil {
		g.tend()
	}
}

// forbidden reports whether the offer has no place for the guest. Another account is only for its later attempts.
func (g *guest) forbidden() bool {
	user, _, err := g.grant(g.row.HomeUser)
	return err != nil || user != g.row.Part.User || g.row.Part.Evicts && g.partnership.Offer.UrgentNodeHours == 0
}

func (g *guest) tend() {
	// One that has nothing here is judged if it comes back, unless its home will have no way to hear of that.
	parts := g.partnership.State == tuttiv1.Partner_STATE_ENDED && !g.finished() && g.row.State != tuttiv1.State_STATE_COMPLETED
	if (g.active() || parts) && (g.forbidden() || g.excess) {
		g.dismiss(g.whyNoLonger())
	} else if g.forbidden() {
		g.writeOff(g.whyNoLonger())
	}
	if g.closeIfOver(); g.byID[g.row.Id] != g {
		return
	}
	g.demote()
	if g.lapsed() {
		g.dequeue()
	}
	g.forgetIfGone()
}
