// Package calibration keeps forecasts' bounds at nine in ten. It follows the bounds that users were
// told, and widens or narrows the next ones by how those fared. So it corrects whatever a model gets wrong
// on the whole, and also what comes of taking the latest of several clusters' bounds.
package calibration

import (
	"math"
	"time"

	"tutti/internal/contract/core"
)

const (
	// aim is the share of bounds that should hold.
	aim = 0.9
	// A bound that fails raises the stretch by step times aim, and one that holds lowers it by the rest of step.
	step = 0.004
	// An ensemble's bounds hold or fail together, so the stretch has limits.
	leastStretch, mostStretch = -1.5, 1.5
	// Up to maxFollowed bounds are followed at once, of those within longestFollowed.
	maxFollowed     = 4096
	longestFollowed = 7 * 24 * time.Hour
	// Each new bound pays for a look at so many old ones.
	looks = 32
)

// A Calibrator is called from one goroutine, and sets no timer. A bound is judged once it has
// passed, even if its job started long before: otherwise good news would come first.
type Calibrator struct {
	// Stretch is all that a new leader needs.
	Stretch Stretch
	waits   func(job uint64) bool
	bounds  []bound
	// places has the index of each job's bound, and cursor that of the next to be looked at.
	places map[uint64]int
	cursor int
}

type bound struct {
	job          uint64
	latest       core.Time
	started, met bool
}

// New returns a calibrator that asks waits whether a job is still in the queue.
func New(waits func(job uint64) bool) *Calibrator {
	return &Calibrator{waits: waits, places: map[uint64]int{}}
}

// A Stretch is the logarithm of the factor on the time between a likely start and its bound.
type Stretch float64

// Latest returns the bound to tell. One that is over a year off is left, so that times cannot overflow.
func (s Stretch) Latest(likely, latest core.Time) core.Time {
	if latest.Sub(likely) > 365*24*time.Hour {
		return latest
	}
	return likely.Add(core.DurationOf(math.Exp(float64(s)) * latest.Sub(likely).Seconds()))
}

// Told notes the forecast that a submission was answered with.
func (c *Calibrator) Told(job uint64, likely, latest, now core.Time) {
	for range min(looks, len(c.bounds)) {
		c.look(now)
	}
	_, known := c.places[job]
	if !known && likely < latest && latest.Sub(now) <= longestFollowed && len(c.bounds) < maxFollowed {
		c.places[job], c.bounds = len(c.bounds), append(c.bounds, bound{job: job, latest: latest})
	}
}

// Started notes a job's start. Only its first counts.
func (c *Calibrator) Started(job uint64, now core.Time) {
	if place, ok := c.places[job]; ok && !c.bounds[place].started {
		b := &c.bounds[place]
		b.started, b.met = true, now <= b.latest
	}
}

// look judges the bound at the cursor, if it has passed. A job that was cancelled or held says nothing.
func (c *Calibrator) look(now core.Time) {
	c.cursor = (c.cursor + 1) % len(c.bounds)
	b := c.bounds[c.cursor]
	switch {
	case b.latest >= now:
		return
	case b.met:
		c.Stretch = max(leastStretch, c.Stretch-step*(1-aim))
	case b.started || c.waits(b.job):
		c.Stretch = min(mostStretch, c.Stretch+step*aim)
	}
	last := len(c.bounds) - 1
	c.places[c.bounds[last].job], c.bounds[c.cursor] = c.cursor, c.bounds[last]
	c.bounds = c.bounds[:last]
	delete(c.places, b.job)
}
