package planner

import (
	"cmp"
	"slices"

	"tutti/internal/contract/core"
	"tutti/internal/scheduling/plan"
)

const (
	// Only the first mostDisplacers entries of the queue displace holds. The rest do as they move up.
	mostDisplacers = 512
	// If those can use over quickTrial lots, counted once for each, a batch has no time for their trial.
	quickTrial = 4096
)

// A trial plans the entries above a priority with and without what lower holds keep, to see
// whether that delays them. A long one runs on copies, in the background.
type trial struct {
	sweep
	lowest     int32
	plaintiffs []plaintiff
	defendants []defendant
	// These are the planner's layers, or copies of them.
	running, base, padded *plan.Timeline
	// squeezed is base with the higher entries laid on top, whether or not they fit.
	squeezed plan.Pass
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
	switch t := &p.trials.ofHolds; {
	case t.starting == haveWaited:
		t.starting = noneWait
	case t.busy:
		t.starting = waitForVerdict
	}
	return p.trials.ofHolds.starting == waitForVerdict
}

// A plaintiff is an entry, as it was when the trial opened.
type plaintiff struct {
	entry     *Entry
	priority  int32
	displaces bool
}

// A defendant is a committed hold, as it was when the trial opened.
type defendant struct {
	hold     *Hold
	claim    *Claim
	span     Span
	priority int32
	booking  bool
}

func (d defendant) unchanged() bool {
	row := d.hold.Row
	return d.hold.part != nil && row.Committed == d.claim && row.Tentative == nil && row.Part.Priority == d.priority
}

// open lists the entries above a priority. It reports false if the last trial has not ended.
func (t *trial) open(p *Planner, lowest int32, now core.Time) bool {
	if t.busy {
		t.missed = true
		return false
	}
	t.begin(p.running, p.Tree, int64(now))
	t.lowest, t.plaintiffs, t.defendants = lowest, t.plaintiffs[:0], t.defendants[:0]
	for e := t.next(); e != nil && e.Priority > lowest && len(t.plaintiffs) < mostDisplacers; e = t.next() {
		t.plaintiffs = append(t.plaintiffs, plaintiff{e, e.Priority, e.displaces()})
	}
	return true
}

// listHolds leaves out those that are being decided, until they have been.
func (t *trial) listHolds(placed []*Hold) {
	for _, h := range placed {
		if h.Row.Tentative == nil {
			t.defendants = append(t.defendants, defendant{h, h.Row.Committed, h.Committed(), h.part.Priority, h.Row.Part.Booked})
		}
	}
}

// run calls judge, which may use only the trial, and then act.
func (t *trial) run(p *Planner, judge, act func()) {
	lots := 0
	for _, pl := range t.plaintiffs {
		if pl.displaces {
			lots += pl.entry.family.breadth()
		}
	}
	if lots <= quickTrial {
		t.running, t.base, t.padded = p.running, p.base, p.padded
		judge()
		act()
		return
	}
	t.running, t.base, t.padded, t.busy = p.running.Clone(), p.base.Clone(), p.padded.Clone(), true
	p.env.Background(judge, func() {
		act()
		if t.starting == waitForVerdict {
			t.starting = haveWaited
			p.Replan()
		} else if t.missed {
			p.ReplanSoon()
		}
		t.busy, t.missed = false, false
	})
}

// starts returns the plaintiffs' reserved starts, as they would be on a layer without some holds.
func (t *trial) starts(layer *plan.Timeline, gone []defendant) (starts []int64) {
	t.line.Borrow(layer, t.now)
	for _, d := range gone {
		d.span.release(&t.line.Timeline)
	}
	for _, pl := range t.plaintiffs {
		if pl.displaces {
			starts = append(starts, t.reserve(pl.entry, t.earliest(pl.entry, 0, t.limit())).From)
		}
	}
	return starts
}

// losers plans the plaintiffs as if the lower holds were not there, and returns the holds that no longer fit.
func (t *trial) losers() (losers []defendant) {
	t.line.Borrow(t.running, t.now)
	t.squeezed.Borrow(t.base, t.now)
	upper, last := t.sortOut()
	keep := func(d defendant) {
		if t.stillFits(d.span) {
			d.span.reserve(&t.line.Timeline)
		} else {
			losers = append(losers, d)
		}
	}
	clashes := false
	for _, pl := range t.plaintiffs {
		for ; len(upper) > 0 && pl.priority <= upper[0].priority; upper = upper[1:] {
			keep(upper[0])
		}
		if pl.displaces {
			clashes = t.squeeze(t.reserve(pl.entry, t.earliest(pl.entry, 0, last))) || clashes
		}
	}
	// Nearly all holds have the lowest priority, and nearly always nothing touches them.
	if clashes {
		slices.SortFunc(t.defendants, byClaim)
		for _, d := range t.defendants {
			if !d.booking && d.priority == t.lowest {
				keep(d)
			}
		}
	}
	return losers
}

// sortOut returns the holds above the lowest priority, in order, and when the last of all ends.
// Bookings never yield, so it lays those in the line.
func (t *trial) sortOut() (upper []defendant, last int64) {
	for _, d := range t.defendants {
		switch {
		case d.booking:
			d.span.reserve(&t.line.Timeline)
		case d.priority > t.lowest:
			upper = append(upper, d)
		}
		last = max(last, d.span.Until)
	}
	slices.SortFunc(upper, byClaim)
	return upper, last
}

func byClaim(a, b defendant) int {
	return cmp.Or(cmp.Compare(b.priority, a.priority), cmp.Compare(a.span.From, b.span.From), cmp.Compare(a.span.Job, b.span.Job))
}

// squeeze lays s down, and reports whether that takes nodes that are not there.
func (t *trial) squeeze(s Span) bool {
	s.reserve(&t.squeezed.Timeline)
	for lot, n := range s.Take {
		if n > 0 && t.squeezed.Lowest(int32(lot), s.From, s.Until) < 0 {
			return true
		}
	}
	return false
}

// stillFits reports whether a hold has the room that it has in base. One that is
// short only because nodes are down stays, since they may return in time.
func (t *trial) stillFits(held Span) bool {
	from := max(held.From, t.now)
	for lot, n := range held.Take {
		if n > 0 && t.line.Lowest(int32(lot), from, held.Until)-n < min(0, t.base.Lowest(int32(lot), from, held.Until)) {
			return false
		}
	}
	return true
}
