package planner

import (
	"testing"
	"time"

	"tutti/internal/contract/wire"
)

func TestAReachDoesNotGrowWithEachChangeOfMargins(t *testing.T) {
	r := newRig(t, twoKinds)
	r.Watch(r.partOf(1000, "ann", 1, time.Minute))
	r.Aim(&wire.Aim{Job: 1000, Start: at(9000), Reach: int64(time.Hour)})
	for _, tail := range []time.Duration{10 * time.Minute, 5 * time.Minute, time.Minute} {
		r.SetMargins([]Margins{{Tail: tail}, {Tail: tail}})
		r.Redescribe(1000)
		if got := time.Duration(r.parts.byJob[1000].reach); got != time.Hour+tail {
			t.Errorf("with a tail of %v, its reach is %v", tail, got)
		}
	}
}
