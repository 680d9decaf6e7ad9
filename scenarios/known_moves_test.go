package scenarios

import (
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/knownbug"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

// The promised workflow could move by 30 s, which is too little to be done. The short one fits before it only as it stands.
func TestKnownAMoveThatIsTooSmallToMakeShutsAWorkflowOut(t *testing.T) {
	s := newStage(t, 4, sim.Options{})
	s.send(0, job("early", "ann", 439, on("c", 3)))
	s.send(1, from(418, job("w", "bob", 7000, on("c", 3), on("a", 2))))
	s.wantAt(2, "w", tuttiv1.State_STATE_PROMISED)
	s.send(2.5, &trace.Line{Cancel: "early"})
	s.send(5, job("short", "cy", 403, on("c", 2), on("a", 1)))
	s.RunUntil(20)
	knownbug.Expect(t, "a move that is too small to make", errorIf(s.get("short").Summary.State != running, "it has not started on idle nodes"))
}
