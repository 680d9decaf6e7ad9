package scenarios

import (
	"testing"

	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

// The workflow has room on b at once, and would push the wide job back there if it could start on a too.
func TestRoomThatAWorkflowNeverTakesLetsNoLowerJobPass(t *testing.T) {
	for name, c := range map[string]struct {
		fullFor  float64
		workflow *trace.Line
	}{
		"it waits":          {40 * hour, job("w", "bea", 10*hour, on("a", 1), on("b", 1))},
		"it is promised":    {20 * hour, job("w", "bea", 10*hour, on("a", 1), on("b", 1))},
		"it is turned down": {40 * hour, booking("w", "bea", 2*minute, 10*hour, on("a", 1), on("b", 1))},
	} {
		t.Run(name, func(t *testing.T) {
			s := bookingStage(t, sim.Options{})
			s.send(0, job("full", "cy", 20*hour, on("a", 8)))
			if c.fullFor > 20*hour {
				s.send(1, job("still full", "dee", 20*hour, on("a", 8)))
			}
			s.send(0, job("first", "ann", hour, on("b", 6)))
			s.send(2, job("wide", "ann", hour, on("b", 8)))
			s.send(3, job("low", "ann", 9*hour, on("b", 1)))
			s.send(minute, c.workflow)
			s.finish(3*hour).wantStart("wide", hour, hour+10)
		})
	}
}
