package planner

import (
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/timers"
)

// Passes share one loop with heartbeats, gos and leases. So they run in slices, rest
// between them, and are put off after changes that seldom start anything.
const (
	workTime = 10 * time.Nanosecond
	// A pass that takes over shortPass rests for ten times the excess, up to longestRest, or
	// each step of every agreement would queue behind another.
	shortPass   = 200 * time.Microsecond
	longestRest = 40 * time.Millisecond
	// Passes take one part in loadDivisor of the time, but for a burst.
	loadDivisor = 4
	burst       = 200 * time.Millisecond

	// If a whole pass takes over cheapPass, one may be put off for putOffFactor times its cost, up to
	// longestPutOff. If it takes over costlyPass, a change to some lots first gets a pass for those.
	cheapPass     = 30 * time.Microsecond
	costlyPass    = 200 * time.Microsecond
	putOffFactor  = 4000
	longestPutOff = 4 * time.Second
	afterStarts   = time.Second

	// A pass that needs more slices goes on from a copy for up to oldestCopy, or for as long as
	// nothing changes but for jobs that come and go behind its starts. If it is given up, no other begins for copyRest.
	oldestCopy = 100 * time.Millisecond
	copyRest   = 400 * time.Millisecond
	// A pass that has run out of work on manyQuoted asks leaves the rest for the next batch, up to mostSparings times in a row.
	manyQuoted   = 128
	mostSparings = 4
)

type pace struct {
	// whole is set when a pass might start something on any lot, and focused when on those
	// marked in focus. next is when such a pass may run.
	whole, focused bool
	focus          []bool
	next           core.Time
	// busyUntil is when the passes so far will have had only their share of the time.
	busyUntil core.Time
	// wholeCost is a moving mean.
	wholeCost time.Duration
	// later sets whole at laterAt.
	later   timers.Timer
	laterAt core.Time

	// caution is by lot. retry is the least for a pass that follows one that was too bold, and retryQuotes the same for those that quote.
	caution            []caution
	retry, retryQuotes uint8

	// hasty is set from when a pass has used its slice up on the way to an urgent hold, until a whole one
	// has done without that search. A copy moves no hold, so even one that could start now would be missed.
	hasty    bool
	sparings int

	frontier frontier
	stride   stride
	// admitting is how long this batch has spent on caps for its arrivals.
	admitting time.Duration
	fresh     freshening
	courtesy  courtesy

	// quick is the pass that each batch may use. long is one that goes on from a copy, or nil,
	// and nextLong is when it, or another, may.
	quick, long *pass
	nextLong    core.Time
}

// Replan asks for a pass, at the end of this batch or of the present rest.
func (p *Planner) Replan() {
	p.pace.whole = true
	p.version++
}

// ReplanSoon is Replan for a change that seldom starts anything. Where passes are costly,
// many such changes share one.
func (p *Planner) ReplanSoon() {
	if p.pace.wholeCost <= cheapPass {
		p.Replan()
		return
	}
	p.version++
	p.replanIn(p.pace.patience())
}

func (c *pace) patience() time.Duration { return min(putOffFactor*c.wholeCost, longestPutOff) }

// replanLot is Replan for a change to one lot. It may change ranks, and so any lot's starts.
func (p *Planner) replanLot(lot int32) {
	if !p.pace.isCostly() {
		p.Replan()
		return
	}
	p.pace.focused, p.pace.focus[lot] = true, true
	p.ReplanSoon()
}

// ReplanFor follows an entry's coming or going.
func (p *Planner) ReplanFor(e *Entry) {
	for _, lot := range e.family.lots {
		p.replanLot(lot)
	}
}

// divide makes room for so many lots.
func (c *pace) divide(lots int) {
	c.focus, c.caution, c.long = make([]bool, lots), make([]caution, lots), nil
	c.frontier = frontier{}
}

func (p *Planner) replanIn(d time.Duration) {
	if c, at := &p.pace, p.env.Now().Add(d); !c.later.Pending() || at < c.laterAt {
		c.laterAt = at
		p.timers.Set(&c.later, at, func() { c.whole = true })
	}
}

// NextPass returns when PlanIfDue next has a pass to work on.
func (p *Planner) NextPass(now core.Time) core.Time {
	if p.asksFirst() {
		return now
	}
	if len(p.parts.asks) > 0 {
		return max(now, p.pace.courtesy.end())
	}
	next := core.Never
	if p.pace.whole || p.pace.focused {
		next = max(p.pace.next, p.freshAt())
	}
	if p.pace.long != nil {
		next = min(next, p.pace.nextLong)
	}
	return max(now, next, p.pace.courtesy.end())
}

// passIfDue runs a slice of a pass, if one is called for. Asks do not wait for a rest to end:
// they get a pass that goes only as far as they need.
func (p *Planner) passIfDue(now core.Time) {
	c := &p.pace
	if p.asksFirst() || len(p.parts.asks) > 0 && c.courtesy.lets(now) {
		p.beginPass(now, scope{quotes: true, focus: make([]bool, len(c.focus))})
	}
	due := (c.whole || c.focused) && now >= c.next
	if due {
		p.freshenIfDue(now)
	}
	due = due && now >= p.freshAt()
	switch resume := c.long != nil && now >= c.nextLong; {
	case len(p.parts.asks) > 0, (due || resume) && !c.courtesy.lets(now):
		return
	case due:
		p.beginPass(now, p.takeScope())
	case resume:
		p.resumePass(now)
	}
	c.courtesy.dueAt = 0
}

// takeScope returns what the pass that is due is for.
func (p *Planner) takeScope() (s scope) {
	c := &p.pace
	if c.whole {
		p.timers.Stop(&c.later)
	} else {
		s.focus = slices.Clone(c.focus)
	}
	c.whole, c.focused, c.fresh.until = false, false, 0
	clear(c.focus)
	return s
}

// reviewHolds makes every change to the holds that a pass must see.
func (p *Planner) reviewHolds(now core.Time) {
	p.rouseHolds(now)
	p.shiftForBookings(now)
	p.makeRoomForLosses(now)
	p.dropSparesOnBookings(now)
	p.yieldToPriority(now)
}

func (p *Planner) beginPass(now core.Time, s scope) {
	c := &p.pace
	p.reviewHolds(now)
	p.putOffOvertakenAsks()
	p.index.prune()
	pass, work, end := c.quick, 0, tooBold
	var roomNow, started bool
	for end == tooBold && work < sliceWork {
		pass.begin(p, now, s)
		roomNow = pass.anyFitsNow()
		end = pass.run(sliceWork - work)
		started = started || len(pass.starts) > 0
		if end == outOfWork && !started && !s.quotes && c.long == nil && now >= c.nextLong {
			pass.detach()
			c.quick, c.long, c.nextLong = newPass(), pass, now.Add(sliceWork*workTime)
		}
		p.carryOut(pass)
		work += pass.done()
	}
	if end != tooBold {
		*c.retryOf(s) = 0
		c.beBolder(pass)
	}
	p.parts.lapsed = p.parts.lapsed && (end != finished || s.focus != nil)
	if end == outOfWork && pass.quoted >= manyQuoted && c.sparings < mostSparings {
		c.sparings++
	} else if s.quotes {
		c.sparings = 0
		p.putOffAsks(pass)
	}
	p.dropAnsweredAsks()
	// Starts and decay change the order, which may let a job into room that others kept.
	switch {
	case end == tooBold, end == outOfWork && started:
		c.whole = true
	case started:
		p.replanIn(max(afterStarts, c.patience()))
	case end == outOfWork && c.long != pass:
		p.replanIn(max(copyRest, c.patience()))
	case roomNow:
		p.replanIn(max(p.Tree.DecayStep(), afterStarts, c.patience()))
	}
	if end == outOfWork && pass.urgent > 0 && len(pass.cutoffs) == 0 && !c.hasty {
		c.hasty = true
		p.replanIn(copyRest)
	} else if s.focus == nil {
		c.hasty = false
	}
	cost := time.Duration(work) * workTime
	if s.focus == nil {
		c.wholeCost += (cost - c.wholeCost) / 4
		p.holds.passedAt, p.holds.unreached = int64(now), pass.movable > 0 || pass.detached && len(p.holds.placed) > 0
	}
	if !s.quotes {
		// In a large queue, cache misses make a pass take several times what it counts. A simulated one takes no time.
		c.rest(now, max(cost, min(p.env.Now().Sub(now), longestRest/loadDivisor)))
	}
}

func (p *Planner) resumePass(now core.Time) {
	c, pass := &p.pace, p.pace.long
	current, old := pass.version == p.version, pass.isOld()
	end := outOfWork
	if current || !old {
		end = pass.run(pass.done() + sliceWork)
		p.takeNote(pass)
	}
	if old && (!current || len(pass.starts) > 0 && pass.missesChange(pass.lastStarted)) {
		for _, s := range pass.starts {
			p.offer(s.Entry)
		}
		c.long, c.nextLong = nil, now.Add(copyRest)
		p.replanIn(copyRest)
		return
	}
	if len(pass.starts) > 0 {
		p.carryOut(pass)
		p.replanIn(afterStarts)
	}
	if current {
		// What it has changed itself is in its copy.
		pass.version = p.version
	}
	c.nextLong = p.env.Now().Add(sliceWork * workTime)
	if end == tooBold {
		// The next pass will be a long one too, and must not come too soon to go on from a copy.
		c.whole, c.next = true, max(c.next, c.nextLong)
	}
	p.parts.lapsed = p.parts.lapsed && (end != finished || !current)
	if end != outOfWork {
		c.long = nil
	}
}

func (c *pace) rest(now core.Time, cost time.Duration) {
	c.busyUntil = max(c.busyUntil, now.Add(-burst)).Add(loadDivisor * cost)
	c.next = max(c.busyUntil, now.Add(min(10*(cost-shortPass), longestRest)))
}

// Arrive adds a new job, and then has replan ask for a pass.
func (p *Planner) Arrive(e *Entry, replan func()) {
	before := p.version
	p.Add(e)
	p.admitInTime()
	replan()
	p.pace.fresh.arrivals += p.version - before
	p.spareLongPass(e, before)
}

// spareLongPass follows a queued entry's coming or going, since some version. A long pass may go on, as the entry may rank behind all that it starts.
func (p *Planner) spareLongPass(e *Entry, before uint64) {
	long := p.pace.long
	if long == nil || long.version != before {
		return
	}
	if place := e.Earliest(); long.firstChange == nil || place.Before(*long.firstChange) {
		long.firstChange = &place
	}
	long.version = p.version
}
