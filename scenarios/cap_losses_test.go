package scenarios

import (
	"testing"

	"tutti/internal/lab/trace"
)

func TestOnlyANodeThatIsLostForGoodLeavesItsCap(t *testing.T) {
	for name, c := range map[string]struct {
		pieces []trace.Piece
		start  float64
	}{
		"a job continues":      {[]trace.Piece{outliving(trace.Continue, "a", 2)}, 100},
		"a workflow continues": {[]trace.Piece{outliving(trace.Continue, "a", 2), on("b", 1)}, 100},
		"a job replaces it":    {[]trace.Piece{outliving(trace.Replace, "a", 2)}, 1000},
	} {
		t.Run(name, func(t *testing.T) {
			s := cappedStage(t)
			s.send(0, job("w", "bea", 1000, c.pieces...))
			s.send(1, job("next", "bea", 60, on("a", 1)))
			s.send(2, job("whole", "bea", 60, on("a", 2)))
			s.send(3, job("last", "bea", 60, on("a", 1)))
			s.strike("w", 100, "", hour)
			r, free := s.finish(2000), max(1000, c.start+60)
			r.wantStart("next", c.start, c.start+5)
			r.wantStart("whole", free, free+5)
			r.wantStart("last", free+60, free+65)
		})
	}
}
