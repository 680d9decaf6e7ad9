package planner

import (
	"testing"
	"time"
)

// The hold has moved from 100 to 20 s. The higher part needs its nodes until just before it was to end.
func TestADisplacedHoldLosesTheFallbackThatItCovered(t *testing.T) {
	r := newRig(t, twoKinds)
	h, lost := r.hold(r.partOf(1000, "ann", 16, 10*time.Minute), 20), false
	h.Row.Fallback = &Claim{Start: at(100), Take: h.Row.Committed.Take}
	r.KeepFallback(h, true, func() {
		lost = true
		r.DropFallback(h)
	})
	higher := r.partOf(2000, "bob", 16, 5*time.Minute)
	higher.Priority = 5
	if r.hold(higher, 20); !lost {
		t.Error("the next attempt could fall back onto the higher hold's nodes")
	}
}
