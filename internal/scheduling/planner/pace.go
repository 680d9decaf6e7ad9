package planner

import (
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/timers"
	"tutti/internal/scheduling/fairshare"
)

// Passes share one loop with heartbeats, gos and leases. So they run in slices, rest
// between them, and are put off after changes that seldom start anything.
const (
	workTime = 10 * time.Nanosecond
	// A pass that takes over shortPass rests for ten times the excess, up to longestRest, or
	// each step of every agreement would queue behind another.
	shortPass   = 200 * time.Microsecond
	longestRest = 40 * time.Millisecond
	// Passes take one part in loadShare of the time, but for a burst.
	loadShare = 4
	burst     = 200 * time.Millisecond

	// A pass that takes over cheapPass can be put off for putOffFactor times its cost, up to afterStarts.
	cheapPass    = 30 * time.Microsecond
	putOffFactor = 2000
	afterStarts  = time.Second

	// A pass that needs more slices goes on from a copy for up to oldestCopy, or for as long as
	// nothing changes. If it is given up, no other begins for copyRest.
	oldestCopy = 100 * time.Millisecond
	copyRest   = 400 * time.Millisecond

	// Caution falls after this many passes in a row have had enough.
	bolderAfter = 64
)

type pace struct {
	// dirty is set when a pass might start something, and next is when one may run.
	dirty bool
	next  core.Time
	// busyUntil is when the passes so far will have had only their share of the time.
	busyUntil core.Time
	lastCost  time.Duration
	// later sets dirty at laterAt.
	later   timers.Timer
	laterAt core.Time

	caution, sureInARow int

	// quick is the pass that each batch may use. long is one that goes on from a copy, or nil,
	// and nextLong is when it, or another, may.
	quick, long *pass
	nextLong    core.Time
}

// Replan asks for a pass, at the end of this batch or of the present rest.
func (p *Planner) Replan() {
	p.pace.dirty = true
	p.version++
}

// ReplanSoon is Replan for a change that seldom starts anything. Where passes are costly,
// many such changes share one.
func (p *Planner) ReplanSoon() {
	if p.pace.lastCost <= cheapPass {
		p.Replan()
		return
	}
	p.version++
	p.replanIn(min(putOffFactor*p.pace.lastCost, afterStarts))
}

func (p *Planner) replanIn(d time.Duration) {
	if c, at := &p.pace, p.env.Now().Add(d); !c.later.Pending() || at < c.laterAt {
		c.laterAt = at
		p.timers.Set(&c.later, at, func() { c.dirty = true })
	}
}

// NextPass returns when PlanIfDue next has a pass to work on.
func (p *Planner) NextPass(now core.Time) core.Time {
	next := core.Never
	if p.pace.dirty {
		next = p.pace.next
	}
	if p.pace.long != nil {
		next = min(next, p.pace.nextLong)
	}
	return max(now, next)
}

// passIfDue runs a slice of a pass, if one is called for. Asks do not wait for a rest to end:
// they get a pass that goes only as far as they need.
func (p *Planner) passIfDue(now core.Time) {
	c := &p.pace
	switch whole := c.dirty && now >= c.next; {
	case whole || len(p.parts.asks) > 0:
		p.beginPass(now, !whole)
	case c.long != nil && now >= c.nextLong:
		p.resumePass(now)
	}
}

func (p *Planner) beginPass(now core.Time, brief bool) {
	c := &p.pace
	p.coverShortfalls(now)
	p.yieldFallbacks(now)
	p.yieldToPriority(now)
	if !brief {
		c.dirty = false
		p.timers.Stop(&c.later)
	}
	pass, work, end := c.quick, 0, tooBold
	var roomNow, started bool
	for end == tooBold && work < sliceWork {
		pass.begin(p, now, brief, c.caution)
		roomNow = !brief && pass.anyFitsNow()
		end = pass.run(sliceWork - work)
		c.note(end)
		work, started = work+pass.done(), started || len(pass.starts) > 0
		if end == outOfWork && !started && !brief && c.long == nil && now >= c.nextLong {
			pass.detach()
			c.quick, c.long, c.nextLong = newPass(), pass, now.Add(sliceWork*workTime)
		}
		pass.carryOut()
	}
	pass.putOffAsks()
	p.dropAnsweredAsks()
	// Starts and decay change the order, which may let a job into room that others kept.
	switch {
	case end == tooBold, end == outOfWork && started:
		c.dirty = true
	case started:
		p.replanIn(afterStarts)
	case end == outOfWork && c.long != pass:
		p.replanIn(copyRest)
	case roomNow:
		p.replanIn(fairshare.DecayStep)
	}
	if !brief {
		c.rest(now, time.Duration(work)*workTime)
	}
}

func (p *Planner) resumePass(now core.Time) {
	c, pass := &p.pace, p.pace.long
	if pass.version != p.version && now.Sub(core.Time(pass.now)) > oldestCopy {
		c.long, c.nextLong = nil, now.Add(copyRest)
		p.replanIn(copyRest)
		return
	}
	current := pass.version == p.version
	end := pass.run(pass.done() + sliceWork)
	c.note(end)
	if len(pass.starts) > 0 {
		pass.carryOut()
		p.replanIn(afterStarts)
	}
	if current {
		// What it has changed itself is in its copy.
		pass.version = p.version
	}
	c.nextLong, c.dirty = now.Add(sliceWork*workTime), c.dirty || end == tooBold
	if end != outOfWork {
		c.long = nil
	}
}

// note adapts the caution to how a pass ended.
func (c *pace) note(end outcome) {
	switch end {
	case tooBold:
		c.caution, c.sureInARow = min(c.caution+1, mostCaution), 0
	case finished, outOfWork:
		c.sureInARow++
		if c.sureInARow >= bolderAfter || end == outOfWork && c.sureInARow >= bolderAfter/8 {
			c.caution, c.sureInARow = max(c.caution-1, 0), 0
		}
	}
}

func (c *pace) rest(now core.Time, cost time.Duration) {
	c.lastCost = cost
	c.busyUntil = max(c.busyUntil, now.Add(-burst)).Add(loadShare * cost)
	c.next = max(c.busyUntil, now.Add(min(10*(cost-shortPass), longestRest)))
}
