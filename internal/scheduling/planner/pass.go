package planner

import (
	"math"
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/scheduling/plan"
)

// A pass rests for restPerEntry, some ten times its cost, for each entry that it
// visits beyond shortPass.
const (
	shortPass    = 200
	restPerEntry = 20 * time.Microsecond
	longestRest  = 40 * time.Millisecond
)

// A pass gives entries, in rank order, the earliest start that fits, and starts
// the ordinary jobs whose start is now. It starts exactly what planning the whole
// queue would, but does far less:
//
//  1. Beyond the front of the queue, it stops once no candidate fits now and no
//     quote is open. Room only shrinks, so none ever would.
//  2. A wall is an instant at which no node is free. Nothing can run across it, so
//     an entry that does not fit wholly before it cannot affect what starts now,
//     and is skipped.
type pass struct {
	sweep
	planner *Planner

	// The front of the queue is the first frontWork node-seconds, and ahead is
	// the work that has been planned and still waits.
	ahead, frontWork float64
	// undecided is how much of ahead belongs to parts that the parent is deciding
	// on, and oldest is the lowest of their ids.
	undecided float64
	oldest    uint64
	// turnBy is the horizon, and beginBy the last begin time that can be promised.
	turnBy, beginBy int64
	// movers counts the holds that could move and have not been visited.
	movers int
	brief  bool
	// roomNow is set if some entry would have started, but for those above it.
	roomNow bool
	// No ask before asks[answered] is open.
	answered int

	// wall is the first wall found at or after wallFrom, or plan.Never.
	wall, wallFrom int64
	// No shape before shapes.list[probe] fits now.
	probe int
	// Nor does any hold before booked[holdProbe].
	holdProbe int
	// placed is the last reservation, if review has not seen it. open is what the
	// last review found.
	placed      Span
	stale, open bool

	starts []Start
	// trail has a start, or a note, for each entry visited. extra has the spans
	// that are neither in padded nor an entry's reserved start.
	trail []visit
	extra []Span
}

// A visit is an entry's earliest start from a time on, or a note.
type visit struct {
	entry    *Entry
	from, at int64
}

// run makes a pass. A brief one stops as soon as every ask has its answer.
func (p *pass) run(now core.Time, brief bool) {
	p.reset(now, brief)
	p.roomNow = p.anyFitsNow()
	for p.wanted() {
		e := p.next()
		if e == nil {
			break
		}
		if e.part == nil {
			p.trail = append(p.trail, p.visitJob(e))
		} else {
			before := p.ahead
			p.trail = append(p.trail, p.visitPart(e.part))
			if pt := e.part; pt.hold == nil && (pt.state == offered || pt.state == pinned) {
				p.undecided, p.oldest = p.undecided+p.ahead-before, min(p.oldest, pt.ID)
			}
		}
	}
	if len(p.starts) > 0 {
		p.carryOut()
	}
	p.planner.dropAnsweredAsks()
}

// carryOut launches the starts. Any that must wait are candidates again.
func (p *pass) carryOut() {
	left := p.starts
	if frozen := slices.ContainsFunc(p.planner.parts.pinned, func(pt *part) bool { return pt.firm }); !frozen {
		sample := p.sample()
		left = p.planner.host.Launch(p.starts)
		if sample != nil && len(left) == 0 {
			p.planner.sampler.witness(p.planner.env, sample)
		}
	}
	for _, s := range left {
		p.planner.offer(s.Entry)
	}
}

func (p *pass) reset(now core.Time, brief bool) {
	horizon := p.planner.policy.Horizon
	p.now, p.turnBy = int64(now), int64(now.Add(horizon))
	p.beginBy = int64(now.Add(p.planner.beginHorizon()))
	p.ahead, p.frontWork = 0, horizon.Seconds()*float64(Total(p.planner.capacity))
	p.undecided, p.oldest = 0, math.MaxUint64
	p.wall, p.wallFrom, p.probe, p.stale = plan.Never, plan.Never, 0, true
	p.starts, p.trail, p.extra = p.starts[:0], p.trail[:0], p.extra[:0]
	p.beginPlan(p.planner, p.now)
	// Starts that were just quoted are kept from everyone.
	for _, pt := range p.planner.parts.pinned {
		p.extra = append(p.extra, pt.pin...)
	}
	swap(&p.line.Timeline, nil, p.extra)
	p.holdProbe = 0
	p.planner.shapes.prune()
	p.brief, p.answered, p.movers = brief, 0, 0
	for i := 0; !brief && i < len(p.planner.holds.booked); i++ {
		if p.planner.holds.booked[i].movable(p.now) {
			p.movers++
		}
	}
	p.walk.Keep(p.planner.sieve.reset())
}

// rest returns how long to leave the loop to other work after this pass. It goes
// by entries and not by the clock, so that a simulation repeats.
func (p *pass) rest() time.Duration {
	return min(time.Duration(max(0, len(p.trail)-shortPass))*restPerEntry, longestRest)
}

// inFront reports whether a part that came next would be in the front of the queue.
//
// Two workflows that rank in opposite order on two clusters could keep each other
// out of the front for ever, by being asked about together. So a part that is
// asked about overlooks undecided parts if it is older than all of them.
func (p *pass) inFront(pt *part) bool {
	if pt.state == asked && pt.ID < p.oldest {
		return p.ahead-p.undecided < p.frontWork
	}
	return p.ahead < p.frontWork
}

// wanted reports whether visiting more entries could change anything.
func (p *pass) wanted() bool {
	for p.answered < len(p.planner.parts.asks) && p.planner.parts.asks[p.answered].state != asked {
		p.answered++
	}
	if p.brief && p.answered == len(p.planner.parts.asks) {
		return false
	}
	if p.ahead < p.frontWork || p.movers > 0 && p.ahead < moveDepth*p.frontWork {
		return true
	}
	if p.stale {
		p.stale = false
		p.review()
	}
	return p.open
}

// review takes stock after a reservation or an answer.
func (p *pass) review() {
	exactTo, asking := p.reviewAsks()
	if p.open = asking || p.anyFitsNow() || p.anyHoldFitsNow(); !p.open {
		return
	}
	from, until := max(exactTo, p.placed.From), min(p.wall, p.placed.Until)
	if exactTo < p.wallFrom {
		p.wallFrom, from, until = exactTo, exactTo, p.wall
	}
	if from >= until {
		return
	}
	if wall := p.line.Wall(allOf(len(p.planner.capacity)), from, until); wall < p.wall {
		p.wall = wall
		p.planner.sieve.wallIn(wall - p.now)
	}
}

func (p *pass) anyFitsNow() bool {
	var free int32
	p.take = p.line.Free(p.now, p.now+1, p.take[:0])
	for _, n := range p.take {
		free += max(0, n)
	}
	for list := p.planner.shapes.list; p.probe < len(list) && list[p.probe].nodes <= free; p.probe++ {
		if s := list[p.probe]; len(s.lengths) > 0 && p.line.Fits(s.needs, p.now, s.lengths[0]) {
			return true
		}
	}
	return false
}

func allOf(lots int) (all []int32) {
	for lot := range lots {
		all = append(all, int32(lot))
	}
	return all
}
