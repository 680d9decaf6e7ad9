package scenarios

import (
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/trace"
)

func TestAJobWhoseReplacementsFailTheirPrologsDoesNotTakeOutTheCluster(t *testing.T) {
	s := withPrologs(t, 16, 1, false)
	s.send(1, job("w", "wendy", hour, outliving(trace.Replace, "a", 2)))
	s.send(50, ailing("a[1-16]", "prolog"))
	s.RunUntil(99)
	s.send(100, nodeDown(s.nodeOf("w", 1), hour))
	s.RunUntil(300)
	out := 0
	for _, set := range ask[*tuttiv1.NodesResponse](s, "a", &tuttiv1.NodesRequest{}).Sets {
		if set.Reason != "" {
			out += len(expandList(t, set.Names))
		}
	}
	if out > 2 {
		t.Errorf("%d of 16 nodes are out", out)
	}
	s.wantAt(300, "w", running)
}
