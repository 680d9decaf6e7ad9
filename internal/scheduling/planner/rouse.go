package planner

import (
	"time"

	"tutti/internal/contract/core"
)

// A hold that has nudged in vain claims no room. But a workflow that frees nodes here may be freeing those that the hold lacked
// on its other clusters, so all such holds nudge and claim again. That idles their room for keepFor, and so is
// done once in rouseEvery on average, with bursts that use up rouseBurst.
const (
	rouseEvery = 5 * time.Second
	rouseBurst = time.Minute
	// The claims that were made within rouseGap still stand.
	rouseGap = keepFor / 4
)

type rousing struct {
	wanted, runEnded bool
	// freed is set if a run or a hold has given up room since the last pass.
	freed bool
	// last is when holds were last roused, and paidUntil when the times so far will have been spread out enough.
	last, paidUntil core.Time
}

// rest keeps a part from nudging for a while, but for no more than rouseEvery once there are idle nodes on which it could start at once.
func (p *Planner) rest(pt *part, d time.Duration) {
	p.become(pt, resting)
	if d <= rouseEvery {
		p.becomeAfter(pt, d, watching)
		return
	}
	p.timers.Set(&pt.timer, p.env.Now().Add(rouseEvery), func() {
		left := d - rouseEvery
		if now := int64(p.env.Now()); pt.NotBefore <= now && p.padded.Fits(pt.Needs, now, pt.lacksFrom(now)) {
			left = 0
		}
		p.rest(pt, left)
	})
}

// WorkflowYields follows a workflow's giving up nodes, or a hold.
func (p *Planner) WorkflowYields() {
	p.holds.rousing.wanted, p.pace.fresh.least = true, p.env.Now().Add(partnersLag)
}

// RunEnded follows the end of any run.
func (p *Planner) RunEnded() {
	p.holds.rousing.freed, p.holds.rousing.runEnded = true, int64(p.env.Now()) < p.holds.hopeUntil
}

// rouse reports whether the hold had to be.
func (p *Planner) rouse(h *Hold, now core.Time) bool {
	state := h.part.state
	if !h.movable(int64(now)) || state != offered && state != awaitingPartners && state != resting {
		return false
	}
	p.become(h.part, watching)
	return true
}

// rouseHopefuls has holds claim the room that a run has left until a survey can move their hopes there.
func (p *Planner) rouseHopefuls(now core.Time) {
	for _, h := range p.holds.placed {
		if h.mayHope(int64(now)) && now.Sub(h.rousedAt) >= rouseEvery && p.rouse(h, now) {
			h.rousedAt = now
		}
	}
}

// endRests follows new room. A hold that went on resting would leave that to a lower entry, though it could move now.
func (p *Planner) endRests(now core.Time) {
	for _, h := range p.holds.placed {
		if h.part.state == resting {
			p.rouse(h, now)
		}
	}
}

func (p *Planner) rouseHolds(now core.Time) {
	r := &p.holds.rousing
	if r.runEnded {
		r.runEnded = false
		p.rouseHopefuls(now)
	}
	if r.freed || r.wanted {
		r.freed = false
		p.endRests(now)
	}
	wanted := r.wanted && now.Sub(r.last) >= rouseGap && r.paidUntil <= now
	r.wanted = false
	if !wanted {
		return
	}
	for _, h := range p.holds.placed {
		if p.rouse(h, now) {
			r.last = now
		}
	}
	if r.last == now {
		r.paidUntil = max(r.paidUntil, now.Add(-rouseBurst)).Add(rouseEvery)
	}
}
