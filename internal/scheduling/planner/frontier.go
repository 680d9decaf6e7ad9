package planner

import (
	"time"

	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/fairshare"
	"tutti/internal/scheduling/plan"
)

// frontierLife is how long a frontier stands in for a pass. Half way through, a pass may replace it.
const frontierLife = 50 * time.Millisecond

// A frontier is where a costly pass came to the end of the front of the queue, and the room that was
// left there. Most new workflows on a busy cluster rank behind it, and find no start there within the
// horizon. They are put off with no pass of their own, as they would have been by that one.
// No start and no promise rests on it.
type frontier struct {
	until   int64
	version uint64
	mark    fairshare.Mark
	line    plan.Timeline
}

// noteFrontier is called as a pass leaves the front.
func (p *pass) noteFrontier() {
	f, costly := &p.frontier, time.Duration(p.done())*workTime > shortPass
	if costly && !p.detached && len(p.planner.parts.asks) > 0 && p.planner.pace.frontier.until-p.now < int64(frontierLife/2) {
		f.until, f.version, f.mark = p.now+int64(frontierLife), p.version, p.walk.Mark()
		f.line.CopyFrom(&p.line.Timeline)
	}
}

// putOffBehindFrontier answers the first asks of the parts that have come since the frontier, if it can.
func (p *pass) putOffBehindFrontier() {
	f := &p.planner.pace.frontier
	if p.now >= f.until {
		return
	}
	for _, pt := range p.planner.parts.asks {
		if !pt.mayBePutOff() || pt.Since <= f.version || !pt.SurelyAfter(f.mark) {
			continue
		}
		if _, fits := f.line.Earliest(pt.Needs, max(p.now, pt.NotBefore), p.horizonOf(pt), pt.Length); !fits {
			p.putOff(pt, leftOut)
		}
	}
}

// mayBePutOff reports whether a part awaits a quote that need not come from a plan.
func (pt *part) mayBePutOff() bool {
	return pt.state == asked && pt.hold == nil && !pt.ask.Dry && !pt.spec.Booked && !pt.spec.Evicts
}

// It takes a new leader some tens of milliseconds to be told of manyParts.
const manyParts = 8192

// PutOffAsks stands for PlanIfDue while the parent is still naming the parts that wait. If those are many, an ask gets a
// rough estimate at once, and its part waits like them. The first pass then nudges for it, if its turn has come.
func (p *Planner) PutOffAsks() {
	if p.Waiting() < manyParts {
		return
	}
	p.putOffOvertakenAsks()
	for _, pt := range p.parts.asks {
		if pt.mayBePutOff() {
			start, reason := p.host.RoughEstimate(&pt.Entry)
			p.host.Quote(&wire.Quote{Id: pt.ask.Id, Job: pt.spec.Job, Estimate: int64(start), Reason: reason})
			p.tellAgain(pt)
			p.become(pt, watching)
			p.recount(pt)
		}
	}
	p.dropAnsweredAsks()
}
