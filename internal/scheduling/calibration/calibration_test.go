package calibration

import (
	"math"
	"math/rand/v2"
	"testing"

	"tutti/internal/contract/core"
)

// play has a job come each minute, with a likely wait of 1,000 s and a bound of 2,000 s. It returns
// the share of the second half that met the bounds which they were told.
func play(wait func() float64, cancelEvery uint64) float64 {
	const jobs = 8000
	starts := map[uint64]core.Time{}
	c, met := New(func(job uint64) bool { return starts[job] != 0 }), 0
	for job := range uint64(jobs) {
		now := core.TimeOf(60 * float64(job))
		for other, at := range starts {
			if at <= now {
				c.Started(other, at)
				delete(starts, other)
			}
		}
		likely, start := now+core.TimeOf(1000), now+core.TimeOf(wait())
		latest := c.Stretch.Latest(likely, now+core.TimeOf(2000))
		c.Told(job, likely, latest, now)
		if cancelEvery == 0 || job%cancelEvery != 0 {
			starts[job] = start
		}
		if job >= jobs/2 && start <= latest {
			met++
		}
	}
	return float64(met) / (jobs / 2)
}

// Left alone, the bounds would hold for 96% and for 75%.
func TestBoundsComeToHoldNineTimesInTen(t *testing.T) {
	for _, spread := range []float64{0.4, 1} {
		for _, cancelEvery := range []uint64{0, 3} {
			random := rand.New(rand.NewPCG(1, 2))
			held := play(func() float64 { return 1000 * math.Exp(spread*random.NormFloat64()) }, cancelEvery)
			if held < 0.885 || held > 0.915 {
				t.Errorf("with a spread of %v and a cancel in every %d, %.3f held", spread, cancelEvery, held)
			}
		}
	}
}

func TestAFloodIsFollowedOnlyInPartAndMovesTheStretchOnlySoFar(t *testing.T) {
	c := New(func(uint64) bool { return true })
	for job := range uint64(100_000) {
		now := core.TimeOf(float64(job) / 1000)
		c.Told(job, now+1, now+core.TimeOf(10), now)
		if len(c.bounds) > maxFollowed || len(c.places) != len(c.bounds) {
			t.Fatalf("it follows %d bounds of %d jobs", len(c.bounds), len(c.places))
		}
	}
	if c.Stretch != mostStretch {
		t.Errorf("the stretch is %v", c.Stretch)
	}
}
