package planner

import (
	"testing"
	"time"

	"tutti/internal/contract/core"
)

// askEach has a new workflow get its turn every gap, and returns how long a pass that was due then waited.
func askEach(t *testing.T, gap time.Duration) time.Duration {
	r := deepFront(t)
	r.pace.wholeCost = time.Millisecond
	begun := r.world.Time
	r.Replan()
	for job := uint64(6000); r.pace.whole && job < 6100; job++ {
		if q := r.quote(r.partOf(job, "light", 1, time.Second)); !q.Turn {
			t.Fatalf("%d got %v", job, q)
		}
		for next := r.world.Time.Add(gap); r.pace.whole && r.world.Time < next; r.Advance() {
			r.world.Time = min(next, r.NextPass(r.world.Time))
		}
	}
	return core.Time(r.holds.passedAt).Sub(begun)
}

func TestACostlyPassWaitsForAnAgreementsNextStep(t *testing.T) {
	if waited := askEach(t, time.Second); waited != stepTime {
		t.Errorf("it waited %v", waited)
	}
}

func TestAStreamOfAgreementsCannotStarveAPass(t *testing.T) {
	if waited := askEach(t, time.Millisecond); waited != mostCourtesy {
		t.Errorf("it waited %v", waited)
	}
}
