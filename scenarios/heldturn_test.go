package scenarios

import (
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
	"tutti/internal/scheduling/jobspec"
)

func TestAHeldTaskKeepsItsTurnUntilItsEpilogHasEnded(t *testing.T) {
	eachKind(t, func(t *testing.T, partners []trace.Piece) {
		s := newStage(t, 8, sim.Options{})
		s.send(0, slowEpilogs())
		array := job("array", "ann", 100, append([]trace.Piece{on("a", 1)}, partners...)...)
		array.Tasks, array.Throttle = 2, 1
		s.send(1, array)
		s.RunUntil(20)
		first, second := jobspec.TaskID(s.Number("array"), 0), jobspec.TaskID(s.Number("array"), 1)
		ask[*tuttiv1.UpdateResponse](s, groups[core.GroupOf(first)], &tuttiv1.UpdateRequest{Id: first, Requeue: true, Held: new(true)})
		s.RunUntil(55)
		if state := s.stateOfID(second); state >= running {
			t.Errorf("beside the epilog, the next task is %v", state)
		}
		s.wantAllAt(70, running, second)
	})
}
