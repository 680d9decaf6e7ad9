package scenarios

import (
	"fmt"
	"slices"
	"testing"

	"tutti/internal/lab/record"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
	"tutti/internal/text/hostlist"
)

func TestAVeryWideRunHasNodesAtHandForFourThatFailTogether(t *testing.T) {
	s := newStage(t, 400, sim.Options{})
	s.send(0, job("w", "wendy", 5000, outliving(trace.Replace, "a", 384), on("b", 1)))
	for i := range 20 {
		s.send(5, job(fmt.Sprint("long", i), "sam", 4000, on("a", 1)))
	}
	s.RunUntil(99)
	s.send(100, nodeDown(hostlist.Compress(expandList(t, s.get("w").Summary.Nodes[0])[:4]), 2*hour))
	r := s.finish(5100)
	r.wantOutlived(5000)
	if got := r.replacements(); len(got) != 4 || slices.ContainsFunc(got, func(run record.Run) bool { return run.Start > 101 }) {
		t.Errorf("its replacements are %+v", got)
	}
	r.wantStart("long11", 5, 6)
}
