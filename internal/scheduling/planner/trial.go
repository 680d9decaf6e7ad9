package planner

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/scheduling/plan"
)

const (
	// A pass waits for the trial of only the first mostDisplacers entries of the queue. The rest have a deep one.
	mostDisplacers = 512
	// If their breadths add up to over quickTrial, a batch has no time for their trial.
	quickTrial = 4096
)

// A trial plans the entries above the lowest hold as a pass does, and finds the obstacles that must
// give way to them. A long one runs on copies, in the background.
type trial struct {
	sweep
	plaintiffs []plaintiff
	// bare has the same reservations as the line, but no obstacle below the present plaintiff.
	bare     plan.Pass
	verdicts []verdict
	// busy is set while it is in the background, and missed if another was called for meanwhile.
	busy, missed bool
	starting     trialWait
}

// A trialWait says whether starts are waiting for a trial in the background.
type trialWait uint8

const (
	noneWait trialWait = iota
	waitForVerdict
	// haveWaited lets the next starts go. Each pass opens a trial, so they could otherwise wait for ever.
	haveWaited
)

// AwaitsTrial is asked before a pass's starts are launched, and reports whether they must be left for
// another. A hold that is about to yield would let a lower job into nodes that are a higher one's.
func (p *Planner) AwaitsTrial() bool {
	switch t := &p.trial; {
	case t.starting == haveWaited:
		t.starting = noneWait
	case t.busy:
		t.starting = waitForVerdict
	}
	return p.trial.starting == waitForVerdict
}

// A plaintiff is an entry, as it was when the trial opened.
type plaintiff struct {
	waiter
	priority int64
	// An ordinary job displaces at its earliest start, wherever the job lives. Any other entry does at its joint start, if at all.
	isJob bool
	// displacesAt is when it may begin to, or plan.Never.
	displacesAt int64
}

// A verdict has an obstacle give way from a time on.
type verdict struct {
	obstacle
	from int64
	// winner needs the nodes.
	winner waiter
}

func plaintiffOf(w waiter, now int64) plaintiff {
	pl := plaintiff{waiter: w, priority: w.Priority, displacesAt: plan.Never}
	switch pt := w.part; {
	case pt == nil, w.isJob() && !pt.presumed:
		pl.isJob, pl.displacesAt = true, now
	case pt.spec.Booked:
		pl.displacesAt = now
	// A joint start that has come is asked for at once. Until then it slips, like one that awaits absent nodes.
	case pt.aimed && w.from > max(now, pt.slipsUntil):
		pl.displacesAt = now
		if pt.former.stands(now) && pt.former.from > w.from {
			pl.displacesAt = pt.former.until
		}
	}
	if w.part != nil {
		pl.slipsUntil = w.part.slipsUntil
	}
	return pl
}

// yieldToPriority gives up what stands in the way of entries with a higher admin priority.
func (p *Planner) yieldToPriority(now core.Time) {
	t := &p.trial
	if t.busy {
		t.missed = true
		return
	}
	if p.index.topPriority() <= p.holds.floor {
		return
	}
	breadth := t.open(p, int64(now))
	if p.deepTrial.wanted = len(t.plaintiffs) == mostDisplacers; breadth <= quickTrial {
		t.judge()
		p.enforce(t.verdicts)
		return
	}
	t.detach()
	p.env.Background(t.judge, func() {
		p.enforce(t.verdicts)
		if t.starting == waitForVerdict {
			t.starting = haveWaited
			p.Replan()
		} else if t.missed {
			p.ReplanSoon()
		}
		t.busy, t.missed = false, false
	})
}

// detach readies a trial for the background.
func (t *trial) detach() {
	t.line.Detach()
	t.bare.Detach()
	t.busy, t.takes = true, maps.Clone(t.takes)
}

func (t *trial) begin(p *Planner, now int64) {
	t.beginPlan(p, now)
	for _, s := range p.awaitingVictims(nil) { // The line has those nodes twice.
		t.line.Release(s.From, s.Until, s.Take)
	}
	t.bare.Borrow(p.running, now)
	t.plaintiffs, t.verdicts = t.plaintiffs[:0], t.verdicts[:0]
}

// open lists the first plaintiffs, and adds up their breadths.
func (t *trial) open(p *Planner, now int64) (breadth int) {
	t.begin(p, now)
	for e := t.next(); e != nil && t.outranks(e.Priority) && len(t.plaintiffs) < mostDisplacers; e = t.next() {
		if !e.Held {
			t.plaintiffs, breadth = append(t.plaintiffs, plaintiffOf(t.waiter(), now)), breadth+e.family.breadth()
		}
	}
	return breadth
}

// judge uses only the trial.
func (t *trial) judge() {
	var upper []*obstacle
	for i, o := range t.obstacles {
		if o.priority > t.floor {
			upper = append(upper, &t.obstacles[i])
		}
	}
	slices.SortFunc(upper, func(a, b *obstacle) int { return cmp.Compare(b.priority, a.priority) })
	for _, pl := range t.plaintiffs {
		for ; len(upper) > 0 && upper[0].priority >= pl.priority; upper = upper[1:] {
			swap(&t.bare.Timeline, nil, upper[0].spans)
		}
		t.hear(pl)
	}
}

// hear reserves a plaintiff, once the obstacles that it displaces are off the line.
func (t *trial) hear(pl plaintiff) {
	if lent := t.lent; t.borrows(pl.family) {
		for _, s := range lent {
			t.bare.Release(s.From, s.Until, s.Take)
		}
		t.asBorrower(func() { t.hear(pl) })
		swap(&t.bare.Timeline, nil, lent)
		return
	}
	var way []*obstacle
	switch {
	case pl.displacesAt == plan.Never:
	case !pl.isJob:
		_, way = t.jointOverLower(pl.waiter)
	default:
		if at, ok := t.bare.Find(pl.Needs, max(t.now, pl.NotBefore), t.limit(), pl.Length); ok && !t.line.Fits(pl.Needs, at, pl.Length) {
			_, way = t.overLower(pl.waiter, at)
		}
	}
	for _, o := range way {
		t.verdicts = append(t.verdicts, verdict{*o, pl.displacesAt, pl.waiter})
		for _, s := range o.spans {
			t.line.Release(s.From, s.Until, s.Take)
		}
		o.spans = nil
	}
	reserved, more := t.reserveWaiter(pl.waiter)
	swap(&t.bare.Timeline, nil, append(more, reserved))
}

// enforce spares a hold that is being decided on, or if it or the winner has changed since the trial opened. Another trial follows each.
func (p *Planner) enforce(verdicts []verdict) {
	now := int64(p.env.Now())
	for _, v := range verdicts {
		switch row := v.hold.Row; {
		case row.Part.Priority != v.priority && v.hold.firmness() != v.priority, v.kind == claimed && (row.Tentative != nil || row.Committed != v.claim):
		case !v.winner.Queued() || v.winner.Held || v.winner.From != v.winner.from || v.winner.Priority < v.winner.clout:
		case v.from > now && v.spans[0].From > v.from:
			p.replanIn(time.Duration(v.from - now))
		default:
			p.clearAway(&v.obstacle, v.winner.clout)
		}
	}
}
