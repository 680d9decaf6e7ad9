package parent

import (
	"strings"
	"testing"

	"tutti/api/tuttiv1"
)

// The stalled disk keeps most of the largest array's tasks from being made.
func TestAUsersCombinationsAreLimited(t *testing.T) {
	r := newRig(t)
	choices := func(indices string) *tuttiv1.JobSpec {
		s := spec("a", "a", "a", "a", "a", "a")
		s.Held, s.Array = true, &tuttiv1.Array{Indices: indices}
		for _, piece := range s.Pieces {
			piece.Or = spec("b").Pieces
		}
		return s
	}
	small := response[*tuttiv1.SubmitResponse](r, r.submit(choices("1"))).Job.Id
	r.env.DiskStalled = true
	if err := r.submit(choices("1-20000")).Err; err == nil || !strings.Contains(err.Error(), "64 combinations, and 1280000 more") {
		t.Fatalf("the largest array, after another job: %v", err)
	}
	r.call("ann", &tuttiv1.CancelRequest{Id: small})
	if err := r.submit(choices("1-20000")).Err; err != nil {
		t.Fatalf("the largest array by itself: %v", err)
	}
	if err := r.submit(choices("1")).Err; err == nil {
		t.Error("another job was taken while that was being made")
	}
	if err := r.submit(spec("a", "b")).Err; err != nil {
		t.Errorf("a workflow with no alternatives: %v", err)
	}
}
