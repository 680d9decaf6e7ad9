package scenarios

import (
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/trace"
)

func TestAListingOfOneClusterNeedsNoOther(t *testing.T) {
	s := replicated(t)
	s.send(0, job("healthy", "hal", hour, on("a", 1), on("c", 1)))
	s.send(0, job("cut", "cat", hour, on("b", 1), on("c", 1)))
	s.RunUntil(5)
	s.Inject(fault(trace.Kill, "b", trace.AllReplicas, 60))
	s.RunUntil(10)
	ofA := &tuttiv1.ListRequest{Clusters: []string{"a"}}
	if healthy, cut := s.listed("healthy", ofA), s.listed("cut", ofA); healthy.State != tuttiv1.State_STATE_RUNNING || cut.State != tuttiv1.State_STATE_UNKNOWN {
		t.Errorf("listed %v and %v", healthy, cut)
	}
}
