package scenarios

import (
	"fmt"
	"testing"

	"tutti/internal/contract/knownbug"
	"tutti/internal/lab/trace"
)

func TestAStartOutlastsItsLeaderOnAStarvedMachine(t *testing.T) {
	s := replicated(t)
	s.book(10, 5, 8)
	s.send(7.9, fault(trace.Kill, "a", trace.Leader, minute))
	// The others get a processor for only a moment in each 2.8 s.
	for at := 8.0; at < 16; at += 2.8 {
		s.send(at, fault(trace.Pause, "a", trace.AllReplicas, 2.79))
	}
	var wrong error
	if runs := s.finish(minute).runs("w"); len(runs) == 0 || runs[0].Start > 15 {
		wrong = fmt.Errorf("it was to start at 10, and has the runs %v", runs)
	}
	knownbug.Expect(t, "starved schedulers lose starts", wrong)
}
