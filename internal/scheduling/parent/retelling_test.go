package parent

import (
	"strings"
	"testing"
)

func TestARetriedSubmissionDoesNotWaitForTheWalks(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	for range 4*walkSlice - 1 {
		r.submit(spec("a", "b"))
	}
	last := spec("a", "b")
	last.Key = "last"
	r.submit(last)
	r.failOver()
	r.open(a)
	r.open(b)
	r.drain()
	r.submit(last)
	if sent := r.transcript(); strings.Count(sent, "ask") != 2 {
		t.Errorf("the clusters were sent %.200q", sent)
	}
}
