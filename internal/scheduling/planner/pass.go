package planner

import (
	"math"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/scheduling/fairshare"
)

// Work is counted and not timed, so that a simulation repeats. A unit takes about 10 ns.
const (
	passWork  = 500
	visitWork = 60
	lookWork  = 8
	startWork = 1000
	quoteWork = 300
	// sliceWork is the most that a pass does at a time.
	sliceWork = 500_000
	// A pass that quotes may do fixedWork more for each hold that cannot move, up to mostExcused.
	fixedWork   = 40
	mostExcused = 8 * sliceWork
	// Deep in a large plan a unit takes several times as long, so a real clock also ends a slice.
	longestSlice = 8 * time.Millisecond
)

// A pass gives entries, in rank order, the earliest start that fits, and starts the ordinary
// jobs whose start is now. It starts exactly what planning the whole queue would, but does
// far less. Past the front of the queue it leaves out entries that cannot matter, and it
// stops once no contender fits now and no ask is open. It only reads the planner, and has all that it decides in its findings.
type pass struct {
	sweep
	planner *Planner
	scope
	// version is the queue's, as the pass has it.
	version uint64
	work    int
	// excused is how much work does not count against the slice.
	excused int

	// The front of the queue is the first frontWork node-seconds, and ahead is
	// the work that has been planned and still waits.
	ahead, frontWork float64
	pastFront        bool
	// undecided is how much of ahead belongs to parts that the parent is deciding
	// on, and oldest is the lowest of their ids.
	undecided float64
	oldest    uint64
	// turnBy is the horizon, and beginBy the last begin time that can be promised.
	turnBy, beginBy int64
	// evicting counts the parts that evict, and have not been visited.
	evicting int
	// savedAhead counts the saved parts that have been visited.
	savedAhead int
	// No ask before asks[answered] is open.
	answered int
	// quoted counts those that it has come to.
	quoted int
	// movers are the holds that may yet have room to start now.
	movers []*Hold
	// movable counts the holds that claim room and have not been visited.
	movable int
	// urgent counts those of them that have an admin priority, and lifts is how many lower spans they may yet lift.
	urgent, lifts int
	// urgentLifts is the same for the holds that evict.
	urgentLifts int

	skips   skipTable
	pruning pruning
	// stale is set if room or asks have changed since the last review, and open is what that found.
	stale, open bool
	// lifted is what would give way to the part that is being visited, and is off the line meanwhile.
	lifted overlooked
	// unsure is set once the cutoffs hide whether something is due now. That would take unsureOf.
	unsure   bool
	unsureOf []int32
	// frontier is made as it leaves the front, if it is worth keeping.
	frontier frontier
	vetoes   vetoes

	findings
	// No entry has come or gone before firstChange since the copy was made, nor at all if that is nil. lastStarted is where the latest start was found.
	firstChange *fairshare.Mark
	lastStarted fairshare.Mark
	// trail has a start, or a note, for each entry visited. extra has the spans
	// that are neither in padded nor an entry's reserved start.
	trail []visit
	extra []Span
	// lastKept is what the latest part that nudged keeps.
	lastKept []Span
}

// A scope is what a pass is for.
type scope struct {
	// quotes answers the asks, and then stops. It starts nothing, and no other pass meets an ask.
	quotes bool
	// focus, unless it is nil, marks the lots on which the pass must find every start.
	focus []bool
	// detached goes on in later batches, from a copy. It moves no hold.
	detached bool
}

// A visit is an entry's earliest start from a time on, or a note.
type visit struct {
	entry    *Entry
	from, at int64
}

// An outcome is how a slice of a pass ended.
type outcome int

const (
	finished outcome = iota
	tooBold          // it must be made again with more caution
	outOfWork
)

func newPass() *pass {
	return &pass{findings: findings{turnOf: map[*part]int{}, spent: map[*band]int{}}}
}

func (p *pass) begin(planner *Planner, now core.Time, s scope) {
	p.planner, p.scope, p.version, p.work = planner, s, planner.version, passWork
	p.beginPlan(planner, int64(now))
	p.turnBy, p.beginBy = int64(now.Add(planner.policy.Horizon)), int64(now.Add(planner.beginHorizon()))
	p.ahead, p.frontWork = 0, planner.horizonWork()
	p.undecided, p.oldest, p.answered, p.stale, p.unsure = 0, math.MaxUint64, 0, true, false
	p.starts, p.trail, p.extra, p.movers = p.starts[:0], p.trail[:0], p.extra[:0], p.movers[:0]
	p.reset()
	p.vetoes = vetoes{margins: p.vetoes.margins[:0]}
	p.keepFromAll()
	p.movable, p.lastKept, p.firstChange = 0, nil, nil
	p.urgent, p.lifts, p.urgentLifts, p.savedAhead, p.quoted = 0, mostLifts, mostLifts, 0, 0
	if !s.quotes {
		p.findMovers()
	}
	p.pruning.reset(&planner.index, s.focus)
	p.walk.Keep(p.skips.reset(&planner.index))
	p.pastFront, p.excused, p.evicting = false, 0, len(planner.clearing.parts)
	if s.quotes {
		p.putOffBehindFrontier()
	}
}

// done counts all the work so far.
func (p *pass) done() int { return p.work + p.walk.Work + lookWork*p.line.Looks }

// run goes on until the pass has done so much work in all, or has done a quarter of a slice and is late.
func (p *pass) run(until int) outcome {
	env := p.planner.env
	least, late := p.done()+sliceWork/4, env.Now().Add(longestSlice)
	for p.wanted() {
		if done := p.done() - p.excused; done >= until || done >= least && env.Now() >= late.Add(time.Duration(p.excused)*workTime) {
			return outOfWork
		}
		e := p.next()
		if p.evicting > 0 && e != nil && e.part != nil && e.part.spec.Evicts {
			p.evicting--
		}
		switch {
		case e != nil && p.item.Kind == kindCapped:
		case e != nil && p.item.Kind == kindFixed:
			p.passFixed()
		case e != nil:
			p.visit(e)
		case !p.walk.Paused():
			return finished
		case p.detached:
			p.walk.PauseAt = p.walk.Work + sliceWork/4
		default:
			p.narrow(fewEntries + p.walk.Work/rankWork)
			if p.walk.PauseAt != 0 {
				p.walk.PauseAt = min(p.walk.PauseAt, p.walk.Work+sliceWork/4)
			}
		}
		if p.unsure {
			return tooBold
		}
	}
	return finished
}

// passFixed takes the place of a visit to a hold that cannot move. That is in the line already, and counts only as work ahead.
// Asks must not be put off for the thousands that may be promised just before them, so those lengthen the slice.
func (p *pass) passFixed() {
	p.ahead += float64(p.item.Cost)
	if p.quotes {
		p.excused = min(p.excused+fixedWork, mostExcused)
	}
}

func (p *pass) visit(e *Entry) {
	p.work += visitWork + lookWork*e.family.breadth()
	var v visit
	early := p.roomBeforeFence(e)
	switch pt, before := e.part, p.ahead; {
	case pt == nil:
		v = p.visitJob(e)
	case pt.isTenant():
		v = visit{e, 0, unplanned}
	case p.detached:
		freed := p.freedFor(pt)
		v = p.visitPartOfCopy(pt)
		p.keepFreed(pt, freed)
	default:
		freed := p.freedFor(pt)
		v = p.visitPart(pt)
		p.keepFreed(pt, freed)
		if pt.hold == nil && p.stateOf(pt).keepsStart() {
			p.undecided, p.oldest = p.undecided+p.ahead-before, min(p.oldest, pt.ID)
		}
	}
	p.keepUntilFence(early)
	if e.part != nil && e.part.saved {
		p.savedAhead++
	}
	if !p.unsure {
		p.trail = append(p.trail, v)
	}
}

// detach lets the pass go on after the queue and the plan have changed.
func (p *pass) detach() {
	p.detached, p.movers, p.movable = true, nil, 0
	p.line.Detach()
	p.walk.Detach()
}

func (p *pass) isOld() bool { return p.planner.env.Now().Sub(core.Time(p.now)) > oldestCopy }

// missesChange reports whether an old copy may be out of date before some place in the order.
func (p *pass) missesChange(place fairshare.Mark) bool {
	return p.isOld() && p.firstChange != nil && !place.Before(*p.firstChange)
}

// inFront reports whether a part that came next would be in the front of the queue.
//
// Two workflows that rank in opposite order on two clusters could keep each other
// out of the front for ever, by being asked about together. So a part that is
// asked about overlooks undecided parts if it is older than all of them.
func (p *pass) inFront(pt *part) bool {
	switch {
	case len(p.cutoffs) > 0:
		return false
	case p.stateOf(pt) == asked && pt.ID < p.oldest:
		return p.ahead-p.undecided < p.frontWork
	}
	return p.ahead < p.frontWork
}

// wanted reports whether visiting more entries could change anything.
func (p *pass) wanted() bool {
	asks := p.planner.parts.asks
	for p.answered < len(asks) && p.stateOf(asks[p.answered]) != asked {
		p.answered++
	}
	if p.quotes && p.answered == len(asks) {
		return false
	}
	if !p.pastFront && p.ahead >= p.frontWork {
		p.pastFront = true
		p.noteFrontier()
	}
	if !p.pastFront || p.seeksMoves() || p.evicting > 0 && len(p.trail) < frontDepth {
		return true
	}
	if p.stale {
		p.stale = false
		p.review()
	}
	return p.open
}

// review takes stock, past the front of the queue, after a reservation or an answer.
func (p *pass) review() {
	asking, inFront := false, false
	if p.quotes {
		asking, inFront = p.reviewAsks()
	}
	p.open = asking || p.anyFitsNow() || p.anyHoldFitsNow()
	if p.open && !inFront && len(p.cutoffs) == 0 {
		p.cutIfDue()
	}
}
