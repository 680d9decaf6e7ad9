package scenarios

import (
	"testing"

	"connectrpc.com/connect/v2"

	"tutti/internal/lab/sim"
)

func TestAStageInCountsAgainstTheUrgentRight(t *testing.T) {
	s := onShift(t, sim.Options{})
	s.RunUntil(1)
	s.wantRefused(hurried("u", staging(on("a", 4), 6*hour)), connect.CodeFailedPrecondition, "urgent_node_hours")
}

func TestAWorkflowWithNoTimeForItsStageInIsRefused(t *testing.T) {
	s := onShift(t, sim.Options{})
	s.RunUntil(1)
	s.wantRefused(due(40, 10, job("w", "ann", 1, staging(on("a", 1), minute), on("b", 1))), connect.CodeFailedPrecondition, "prepare_limit")
	s.send(2, due(40, 10, job("brief", "ann", 1, staging(on("a", 1), 10), on("b", 1))))
	s.finish(minute).wantCompleted("brief")
}
