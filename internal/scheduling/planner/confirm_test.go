package planner

import (
	"testing"
	"time"

	"tutti/api/tuttiv1"
)

// The quoted start changes which nodes the first job would take, and not the second's.
func TestNoJobStartsAheadOfOneThatAwaitsConfirmation(t *testing.T) {
	r := newRig(t, twoKinds)
	r.quote(r.partOf(1000, "w", 10, time.Hour))
	first := r.add("", "u", &tuttiv1.Piece{Nodes: 4}, 0, 100, 100)
	second := r.add("", "u", &tuttiv1.Piece{Nodes: 1, Gpus: 1}, 0, 100, 100)
	r.until(5)
	if r.started[first.ID] == 0 || r.started[second.ID] < r.started[first.ID] {
		t.Errorf("they started at %v and %v", r.started[first.ID], r.started[second.ID])
	}
}
