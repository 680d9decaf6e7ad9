package partners

import (
	"bytes"
	"slices"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
)

const (
	// farewell is the least that a session outlasts its partnership, so that each site hears of the end of what the other has cancelled.
	farewell = 2 * core.KillGrace
	// farewellPoll is how often it is then seen whether anything is still in its grace.
	farewellPoll = time.Second
)

// end cancels all that the two sites have of each other's.
func (p *partner) end() {
	p.noteOffered()
	p.row.State, p.row.Offer, p.row.Terms = tuttiv1.Partner_STATE_ENDED, nil, nil
	p.cancelAll()
	wait := time.Duration(0)
	if p.connected {
		wait = farewell
	}
	p.takeLeave(wait)
}

// resumeEnd is for a new leader.
func (p *partner) resumeEnd() {
	p.cancelAll()
	if !p.stopping() {
		p.writeOff()
		return
	}
	p.takeLeave(farewell)
	p.openSessions()
}

// takeLeave ends the session after some time. It also waits for whatever is being stopped, as long as
// that may take and the partner is not long out of reach.
func (p *partner) takeLeave(least time.Duration) {
	began := p.env.Now()
	heard, waited := began, false
	p.overstaying = false
	var look func()
	look = func() {
		now := p.env.Now()
		if p.connected {
			heard = now
		}
		waits := p.stopping() && now.Sub(heard) < core.LinkLease && now.Sub(began) < p.site.Policy.MaxGrace+farewell
		if waits || waited { // The last end has yet to be answered.
			waited, p.overstaying = waits, true
			p.timers.Set(&p.leaving, now.Add(farewellPoll), look)
			return
		}
		p.openSessions()
		if goneBy, _ := p.dying(); goneBy > now {
			p.timers.Set(&p.outwaiting, goneBy, p.writeOff)
		} else {
			p.writeOff()
		}
	}
	p.timers.Set(&p.leaving, began.Add(least), look)
}

// makeWay ends a farewell, if one still waits for a grace, so that a site can be added under the name.
// If that is the same site, it will yet say when its pieces have gone.
func (p *partner) makeWay(card *tuttiv1.PartnerCard) {
	if p.leaving.Pending() || p.outwaiting.Pending() {
		p.timers.Stop(&p.leaving)
		p.timers.Stop(&p.outwaiting)
		if p.openSessions(); !bytes.Equal(card.Authority, p.row.Card.Authority) {
			p.writeOff()
		}
	}
}

// stopping reports whether either site may still be running something of the other's.
func (p *partner) stopping() bool {
	_, nodeHours := p.Host.Use(int(p.row.Number))
	_, dying := p.dying()
	return nodeHours > 0 || dying
}

// dying is Parent.DyingOn for all of the partner's clusters.
func (p *partner) dying() (goneBy core.Time, some bool) {
	for _, saved := range p.row.Remotes {
		by, there := p.parent.DyingOn(int(saved.Group))
		goneBy, some = max(goneBy, by), some || there
	}
	return goneBy, some
}

func (p *partner) cancelAll() {
	for _, saved := range p.row.Remotes {
		p.parent.PartFrom(int(saved.Group), "cancelled, since the partnership with "+p.row.Name+" was ended")
	}
}

// stillEnding reports whether anything is left of a partnership that has ended.
func (p *partner) stillEnding() bool {
	guests, _ := p.Host.Use(int(p.row.Number))
	return guests > 0 || p.leaving.Pending() && !p.overstaying || p.resuming.Pending() ||
		slices.ContainsFunc(p.row.Remotes, func(r *rows.Partnership_Remote) bool { return p.parent.Parting(int(r.Group)) })
}

// writeOff has the parent stop waiting for word from the clusters of a partnership that has ended.
func (p *partner) writeOff() {
	for _, saved := range p.row.Remotes {
		r := p.remotes[int(saved.Group)]
		r.close()
		p.parent.Hear(r.cluster.Group, &wire.ToParent{Body: &wire.ToParent_Inventory{Inventory: &wire.Inventory{}}})
		p.parent.Lose(r.cluster.Group)
	}
}
