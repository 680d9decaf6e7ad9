package scenarios

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/trace"
	"tutti/internal/scheduling/jobspec"
)

func TestTheTasksOfAnExpiredArrayCanStillBeNamed(t *testing.T) {
	s := keepingOn(t, []string{"basalt", "corvid"}, gated(job("array", "ann", 1, on("corvid", 1)), trace.Gates{Tasks: 2}))
	s.wantExpired(35, true, "array")
	array := s.Number("array")
	c := s.handOver(func(proto.Message) {})
	task, err := c.Resolve(t.Context(), fmt.Sprint(array, "_1"))
	if err != nil || task != jobspec.TaskID(array, 1) {
		t.Fatalf("task 1 is %d: %v", task, err)
	}
	if id, err := c.Resolve(t.Context(), fmt.Sprint(array, "_2")); err == nil {
		t.Errorf("a task that it never had is %d", id)
	}
	next := sweep(1, &tuttiv1.Dependency{Kind: tuttiv1.Dependency_KIND_AFTER_CORR, Job: array})
	next.Array = &tuttiv1.Array{Indices: "1"}
	next.Pieces[0].Cluster = "basalt"
	made, err := c.Submit(t.Context(), next)
	if err != nil {
		t.Fatal(err)
	}
	s.wantAllAt(37, tuttiv1.State_STATE_RUNNING, made.Id)
}
