package scenarios

import (
	"testing"

	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

// The second is promised a start beside the first, where its spares overbook the plan.
func TestTwoPromisedWorkflowsMoveThoughTheirSparesDoNotFit(t *testing.T) {
	s := onShift(t, sim.Options{}, &trace.Line{At: -1, Prologs: trace.Prologs{Prolog: "a[1-8]", Takes: []float64{2, 2}}})
	early := job("early", "fay", 50, on("a", 8))
	early.Limit = 300
	s.send(0, early)
	s.send(10, job("first", "wes", 300, on("a", 3), on("b", 1)))
	s.send(20, job("second", "wes", 300, on("a", 4), on("b", 1)))
	r := s.finish(2000)
	r.wantStart("first", 50, 70)
	r.wantStart("second", 50, 70)
}
