package planner

import (
	"testing"
	"time"

	"tutti/api/tuttiv1"
)

// deepFront has a full cluster whose front is 400 short jobs of one user, which leave no gap.
func deepFront(t *testing.T) *rig {
	r := newRig(t, twoKinds)
	r.submit("busy", 16, 3600, 3600)
	r.submit("heavy", 8, 1, 1)
	for range 1000 {
		r.add("", "heavy", &tuttiv1.Piece{Nodes: 1}, 0, 12, 12)
	}
	r.until(10)
	if q := r.quote(r.partOf(5000, "heavy", 2, time.Minute)); q.Turn || len(r.pace.quick.trail) < 300 {
		t.Fatalf("the first ask got %v, after %d visits", q, len(r.pace.quick.trail))
	}
	return r
}

func TestAnAskBehindTheFrontierNeedsNoPass(t *testing.T) {
	r := deepFront(t)
	if q := r.quote(r.partOf(6000, "heavy", 2, time.Minute)); q.Turn || q.Job != 6000 || len(r.pace.quick.trail) > 0 {
		t.Errorf("it got %v, after %d visits", q, len(r.pace.quick.trail))
	}
	r.world.Time = r.world.Time.Add(frontierLife)
	if r.quote(r.partOf(7000, "heavy", 2, time.Minute)); len(r.pace.quick.trail) < 300 {
		t.Errorf("an old frontier was used")
	}
}

func TestAnAskAheadOfTheFrontierHasItsTurn(t *testing.T) {
	r := deepFront(t)
	if q := r.quote(r.partOf(6000, "light", 2, time.Minute)); !q.Turn {
		t.Errorf("it got %v", q)
	}
}
