package e2e

import (
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
)

func TestALargeScriptThatIsSentAheadToABusyNodeRunsWhole(t *testing.T) {
	s := newSite(t)
	s.await(s.submit(s.spec(4, 3*time.Second, "sleep 2")).Id, "a start", inState(tuttiv1.State_STATE_RUNNING))
	padding := "#" + strings.Repeat("x", 500_000) + "\n"
	spec := s.spec(2, time.Minute, padding+"echo first > a", padding+"echo second > b")
	spec.FixedStart = true
	if job := s.finish(s.submit(spec).Id, tuttiv1.State_STATE_COMPLETED); job.Attempt != 1 || s.read("a") != "first" || s.read("b") != "second" {
		t.Errorf("its pieces wrote %q and %q, after %v", s.read("a"), s.read("b"), job.History)
	}
}
