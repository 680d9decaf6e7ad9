package planner

import (
	"testing"
	"time"

	"tutti/api/tuttiv1"
)

func TestALongPassMeetsAHoldThatHasStartedAndBeenLostSince(t *testing.T) {
	r := newRig(t, twoKinds)
	r.policy.Horizon = 1000 * time.Hour * 24
	r.crowd(40_000)
	spec := r.partOf(1_000_000, "u7", 1, time.Hour)
	spec.Submitted = at(1)
	h := r.hold(spec, 36_000)
	r.until(5)
	e := r.add("", "u7", &tuttiv1.Piece{Nodes: 1, Gpus: 1}, 0, 5000, 5000)
	if r.Advance(); r.pace.long == nil {
		t.Fatal("the pass ended in one batch")
	}
	r.Retire(h)
	r.Lingers(h, []int32{1})
	if r.until(15); r.started[e.ID] == 0 {
		t.Error("the last job never started")
	}
}
