package scenarios

import (
	"testing"

	"tutti/internal/lab/trace"
)

// passesOneThatIsPutOff submits two workflows at once. The first one's turn has not come on b, so its joint start is known only
// after the next survey. It is short enough for the later one to have its turn on a. That one is another user's, so it cannot pass by a move.
func passesOneThatIsPutOff(t *testing.T, nodesOnC int32, gates trace.Gates) bool {
	s := replicated(t)
	s.send(0, job("busy", "zed", 10*hour, on("b", 8)))
	s.send(0, job("gate", "zed", 20, on("a", 1)))
	s.send(0.5, job("other", "zed", 9*hour, on("c", 4)))
	s.send(1, ranked(5, job("ahead", "zed", 2*hour, on("b", 8))))
	s.send(2, gated(job("first", "ann", minute, on("a", 8), on("b", 8)), gates))
	s.send(2.001, gated(job("later", "bob", day, on("a", 8), on("c", nodesOnC)), gates))
	s.RunUntil(40)
	return s.get("later").Summary.Start < s.get("first").Summary.Start
}

func TestAWorkflowDoesNotPassOneThatWasSubmittedWithIt(t *testing.T) {
	if passesOneThatIsPutOff(t, 8, trace.Gates{}) {
		t.Error("the later one has taken its start")
	}
}
