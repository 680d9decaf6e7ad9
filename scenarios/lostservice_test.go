package scenarios

import (
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/trace"
)

func TestAServiceThatLosesAllItsNodesIsLostThoughTheWorkEndsBeforeThatIsKnown(t *testing.T) {
	s, service := machines(t), outliving(trace.Continue, "a", 2)
	service.Service = true
	s.send(0, job("w", "ann", 30, service, on("b", 1)))
	s.RunUntil(20)
	s.silence(trace.Die, s.get("w").Summary.Nodes[0], 0)
	if w := s.wantAt(10*minute, "w", waiting); w.Cause != tuttiv1.Cause_CAUSE_HELD_AFTER_TRIES {
		t.Errorf("it is %v", w)
	}
}
