package scenarios

import (
	"testing"

	"tutti/internal/contract/knownbug"
)

func TestKnownNoWorkflowStartsOnAClusterWhoseWritesAreSlow(t *testing.T) {
	s := replicated(t)
	s.send(4, slowDisks("a", 2, hour))
	s.send(6, job("w", "wendy", 10, on("a", 2), on("b", 2)))
	s.RunUntil(3 * minute)
	w := s.get("w")
	knownbug.Expect(t, "T71-4", errorIf(w.Summary.State != completed, "on idle clusters it is %v: %s", w.Summary.State, w.Summary.Reason))
}
