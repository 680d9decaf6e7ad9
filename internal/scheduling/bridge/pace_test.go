package bridge

import (
	"testing"
	"time"

	"tutti/internal/contract/wire"
)

// deepRig has four nodes that are busy for 25 minutes, and so many lower jobs that the bridge scans every 20 s.
func deepRig(t *testing.T) *rig {
	jobs := []Job{running(1, 1500, 0, 1, 2, 3)}
	for id := range uint64(30_000) {
		jobs = append(jobs, pending(10_000+id, 4, 3600, 0))
		jobs[len(jobs)-1].Submitted = at(1)
	}
	return newRig(t, jobs...)
}

func TestOneScanFollowsAllTheChangesOfALull(t *testing.T) {
	t.Parallel()
	r := deepRig(t)
	r.site.Policy.Horizon = time.Hour
	for job := range uint64(4) {
		r.say(&wire.ToChild{Body: &wire.ToChild_Watch{Watch: &wire.Watch{Part: partOf(1000*(job+1), 1)}}})
	}
	r.until(30)
	*r.slurm.job(10_000) = pending(10_000, 4, 3600, 40_000, 0, 1, 2, 3)
	r.slurm.job(10_000).Submitted = at(1)
	for r.until(31); !r.inLull(); {
		r.until(r.env.Time.Sub(zero).Seconds() + 1)
	}
	scans, began := r.scans, r.env.Time.Sub(zero).Seconds()
	for job := range uint64(4) {
		r.commit(partOf(1000*(job+1), 1), 1575)
		r.until(began + float64(job+1))
	}
	if r.until(began + 10); len(r.slurm.state.Reservations) != 4 || r.scans != scans+1 {
		t.Errorf("%d reservations were made, with %d scans", len(r.slurm.state.Reservations), r.scans-scans)
	}
}

func TestBetweenLullsOnlyNearMovesAreOffered(t *testing.T) {
	t.Parallel()
	r, part := deepRig(t), partOf(1000, 1)
	r.say(&wire.ToChild{Body: &wire.ToChild_Watch{Watch: &wire.Watch{Part: part}}})
	r.until(30)
	r.commit(part, 1575)
	r.until(200)
	r.slurm.job(1).State = Over
	for r.until(225); r.inLull(); {
		r.until(r.env.Time.Sub(zero).Seconds() + 1)
	}
	// A partner may be free only later, and this cluster would then have to change a far-off reservation at once.
	q := r.quote(part)
	if len(q.From) != 3 || q.Room[0] == 0 || q.Room[1] != 0 || q.From[1] > int64(at(600)) || q.From[2] != int64(at(1575)) {
		t.Errorf("its quote is %v", q)
	}
}
