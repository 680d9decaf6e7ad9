package child

import (
	"testing"
	"time"

	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
)

// Passes run between the batches of a change of margins, and would backfill whichever twin is shorter.
func TestAJobIsNeverPlannedAsLongerThanItsLaterTwin(t *testing.T) {
	r := newRig(t)
	r.submit(spec("fay", 16, 9000, 9000))
	r.until(100)
	twin := spec("ann", 1, 60, 60)
	first, last := r.submit(twin), uint64(0)
	for range 2 * pagesInBatch * pageJobs {
		last = r.submit(twin)
	}
	for _, prolog := range []time.Duration{time.Hour, time.Second} {
		kind, had := r.times.kind(0), r.jobs.get(first).Length
		kind.Prolog, kind.Trusted = &rows.Times{}, true
		r.times.Timed(wire.Chore_KIND_PROLOG, 0, uint64(prolog), prolog)
		for range 5 {
			r.until(r.host.Time.Sub(zero).Seconds() + dispatchPause.Seconds())
			if a, b := r.jobs.get(first).Length, r.jobs.get(last).Length; a > b {
				t.Fatalf("with a prolog of %v the first is planned for %v, and the last for %v", prolog, time.Duration(a), time.Duration(b))
			}
		}
		if a, b := r.jobs.get(first).Length, r.jobs.get(last).Length; a == had || b != a {
			t.Fatalf("with a prolog of %v they end as %v and %v", prolog, time.Duration(a), time.Duration(b))
		}
	}
}
