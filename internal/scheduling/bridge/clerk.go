package bridge

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"tutti/internal/contract/core"
)

// The clerk is the one who talks to Slurm. Each of its visits runs some errands and then
// takes a scan, and none begins before the last has ended. So a view always shows what
// came of every earlier errand.
type clerk struct {
	*shared
	slurm   Slurm
	line    *line
	book    *book
	scanned func()

	away bool
	// back is when the last visit ended, and rest how long Slurm is then left alone at least.
	back core.Time
	rest time.Duration
	// pulsed is when the holds were last kept alive, and pulseFailure what came of that.
	pulsed, pulsedUntil core.Time
	pulseFailure        error
	// sponsoredBy is the user in whose name a reaper was last called for.
	sponsoredBy string
	// overdue is when the pulse no longer waits for this visit, and pulsing is set while it is renewed beside that.
	overdue core.Time
	pulsing bool
	// failingSince is when the first of the latest failed scans began, or zero.
	failingSince core.Time
	// paused has when each errand that was run lately may be run again.
	paused map[string]core.Time
	fence  restoreFence
	// plans is about how many jobs a whole pass of backfill plans.
	plans int
}

// An errand is one change to Slurm.
type errand struct {
	name string
	do   func(Slurm) error
	// done, if set, takes the result on the loop.
	done func(error)
	// pause is how long to wait before another try, after a failure.
	pause   time.Duration
	urgency urgency
}

// advance begins a visit if one is due, and returns when the next will be.
func (c *clerk) advance() core.Time {
	if c.away {
		return c.pulseMeanwhile()
	}
	now, due := c.env.Now(), c.back.Add(c.period())
	var errands []errand
	if (c.changed || now >= min(due, c.nextBatch())) && c.view != nil && c.trouble == "" {
		c.changed, errands = false, c.timely(c.errands(), now >= due || c.hurry)
	}
	switch {
	case len(errands) > 0:
		// A leader that has been replaced would undo its successor's work, but can save nothing.
		c.away = true
		c.saveState()
		c.env.WhenSaved(func() { c.visit(errands) })
	case now >= due || c.hurry:
		c.away = true
		c.visit(nil)
	case c.large():
		// The pulse needs no scan.
		return min(due, c.nextBatch(), c.pulseMeanwhile())
	default:
		return due
	}
	c.freshUntil = min(c.freshUntil, now.Add(staleAfter+c.rest))
	if !c.large() || slices.ContainsFunc(errands, func(e errand) bool { return e.name == Pulse }) {
		c.overdue = now.Add(pulsePeriod)
	}
	return c.pulseMeanwhile()
}

// pulseMeanwhile keeps the holds alive through a long visit or a long rest, and returns when it is next due.
func (c *clerk) pulseMeanwhile() core.Time {
	if c.env.Now() < c.overdue {
		return c.overdue
	} else if c.pulsing || c.view == nil || c.trouble != "" || c.view.pending(Submission{Label: Pulse}) == nil || len(c.book.holds) == 0 && (!c.large() || len(c.line.probes) == 0) {
		return core.Never
	}
	c.pulsing = true
	c.saveState()
	c.env.WhenSaved(func() {
		slurm, e := c.slurm, c.pulse()
		var result error
		c.env.Background(func() { result = e.do(slurm) }, func() {
			c.pulsing, c.overdue = false, c.env.Now().Add(pulsePeriod)
			e.done(result)
		})
	})
	return core.Never
}

func (c *clerk) visit(errands []errand) {
	slurm, results := c.slurm, make([]error, len(errands))
	c.env.Background(func() {
		for i, e := range errands {
			results[i] = e.do(slurm)
		}
	}, func() { c.scan(errands, results) })
}

func (c *clerk) scan(errands []errand, results []error) {
	slurm, name, began, known := c.slurm, c.cluster.Name, c.env.Now(), c.book.knownJobs()
	partitions, learned, fenced, nodesOut := c.namedPartitions(), c.learned(), c.state.Fenced, false
	c.scans++
	var v *view
	last := c.view
	var failure error
	c.env.Background(func() {
		var s *Scan
		s, failure = slurm.Scan(known, partitions...)
		if failure == nil && fenced {
			nodesOut, failure = slurm.AnyNodeOut()
		}
		if failure == nil {
			v = newView(s, name, began, learned)
			v.notePass(last)
		}
	}, func() {
		c.away, c.changed, c.hurry, c.back = false, true, false, c.env.Now()
		c.settle(errands, results)
		if failure != nil {
			c.trouble, c.rest, c.failingSince = failure.Error(), 0, cmp.Or(c.failingSince, began)
			c.considerHandOver()
		} else {
			c.reachedSlurm()
			c.learnEpilogs(v)
			if c.view == nil {
				c.unreaped = v.Unreaped // A new leader is asked for holds before it has renewed the pulse.
			}
			// An answer that was held up, as by a restart, says nothing of the next.
			c.view, c.trouble, c.rest = v, "", min(restFactor*c.back.Sub(began), pulsePeriod)
			c.viewed, c.freshUntil = c.scans, c.back.Add(max(idlePeriod, v.pace())+staleAfter)
			c.scanTime = c.back.Sub(began)
			c.noteLull()
		}
		if fenced {
			c.followFence(nodesOut)
		}
		c.scanned()
	})
}

// considerHandOver gives another replica a try at Slurm, since only this one may be cut off from it.
// Each that fails waits twice as long, since the controller itself is then likely to be down.
func (c *clerk) considerHandOver() {
	if c.env.Now() >= c.failingSince.Add(handOverAfter<<min(c.state.HandOvers, maxHandOverDoublings)) {
		c.failingSince = 0
		c.state.HandOvers++
		c.saveState()
		c.env.WhenSaved(func() { c.env.HandOver("it cannot reach Slurm") })
	}
}

func (c *clerk) reachedSlurm() {
	c.failingSince = 0
	if c.state.HandOvers != 0 {
		c.state.HandOvers = 0
		c.saveState()
	}
}

func (c *clerk) settle(errands []errand, results []error) {
	if c.paused == nil {
		c.paused = map[string]core.Time{}
	}
	maps.DeleteFunc(c.paused, func(_ string, until core.Time) bool { return c.back >= until })
	for i, e := range errands {
		c.paused[e.name] = c.back.Add(busyPeriod / 2)
		if results[i] != nil {
			c.paused[e.name] = c.back.Add(max(e.pause, busyPeriod/2))
		}
		if e.done != nil {
			e.done(results[i])
		}
	}
}
