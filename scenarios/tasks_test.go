package scenarios

import (
	"fmt"
	"slices"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
	"tutti/internal/scheduling/jobspec"
)

func (s *stage) summaryOf(group string, id uint64) *tuttiv1.Summary {
	s.t.Helper()
	return ask[*tuttiv1.GetResponse](s, group, &tuttiv1.GetRequest{Id: id}).Job.Summary
}

// The first task is cancelled while its lost attempt is fenced and the throttle keeps it out.
func TestACancelledTaskThatMayStillRunIsNotLetIn(t *testing.T) {
	for group, pieces := range map[string][]*tuttiv1.Piece{
		"a":    {{Cluster: "a", Nodes: 1}},
		parent: {{Cluster: "a", Nodes: 1}, {Cluster: "b", Nodes: 1}},
	} {
		t.Run(group, func(t *testing.T) {
			s := firewalled(t)
			spec := &tuttiv1.JobSpec{Limit: hour, Pieces: pieces, Array: &tuttiv1.Array{Indices: "1-3", Throttle: 1}}
			array := ask[*tuttiv1.SubmitResponse](s, group, &tuttiv1.SubmitRequest{Spec: spec}).Job.Id
			first, second, third := jobspec.TaskID(array, 0), jobspec.TaskID(array, 1), jobspec.TaskID(array, 2)
			s.RunUntil(10)
			s.silence(trace.Pause, ask[*tuttiv1.GetResponse](s, group, &tuttiv1.GetRequest{Id: first}).Job.Runs[0].Nodes, 0)
			s.RunUntil(10 + nodeTimeout + stopping)
			for _, held := range []bool{true, false} {
				ask[*tuttiv1.UpdateResponse](s, group, &tuttiv1.UpdateRequest{Id: first, Held: &held, FreeTurn: held})
				s.RunUntil(s.Now() + 5)
			}
			if lost, next := s.summaryOf(group, first), s.summaryOf(group, second); lost.Cause != tuttiv1.Cause_CAUSE_THROTTLE || next.State != running {
				t.Fatalf("the turn has not passed from %v to %v", lost, next)
			}
			for _, id := range []uint64{first, second} {
				ask[*tuttiv1.CancelResponse](s, group, &tuttiv1.CancelRequest{Id: id})
			}
			s.RunUntil(s.Now() + 20)
			if got := s.summaryOf(group, third); got.State != running {
				t.Errorf("the last task is %v", got)
			}
		})
	}
}

func TestAnArrayIsNotShownWhileAnyTaskIsOutOfReach(t *testing.T) {
	s := replicated(t)
	piece := &tuttiv1.Piece{Cluster: "a", Nodes: 8, Or: []*tuttiv1.Piece{{Cluster: "b", Nodes: 8}}}
	spec := &tuttiv1.JobSpec{Limit: hour, Pieces: []*tuttiv1.Piece{piece}, Array: &tuttiv1.Array{Indices: "1-2"}}
	array := ask[*tuttiv1.SubmitResponse](s, parent, &tuttiv1.SubmitRequest{Spec: spec}).Job.Id
	s.RunUntil(10)
	s.Inject(fault(trace.Isolate, s.summaryOf(parent, jobspec.TaskID(array, 0)).Where[:1], trace.WholeCluster, hour))
	s.RunUntil(20)
	if got, err := sim.Ask[*tuttiv1.GetResponse](s.Sim, 0, &tuttiv1.GetRequest{Id: array}); err == nil {
		t.Errorf("it is shown as %v", got.Job.Summary)
	}
}

// A large array is made, and released, a slice at a time. Its first task ends meanwhile.
func TestTheTasksOfALargeArrayAreLetInByIndex(t *testing.T) {
	for _, held := range []bool{false, true} {
		t.Run(fmt.Sprint("held ", held), func(t *testing.T) {
			s := replicated(t)
			spec := &tuttiv1.JobSpec{
				Limit: 1, Runtime: new(0.0), Held: held, Pieces: []*tuttiv1.Piece{{Cluster: "a", Nodes: 1}},
				Array: &tuttiv1.Array{Indices: "0-19999", Throttle: 1},
			}
			array := ask[*tuttiv1.SubmitResponse](s, "a", &tuttiv1.SubmitRequest{Spec: spec}).Job.Id
			ask[*tuttiv1.UpdateResponse](s, "a", &tuttiv1.UpdateRequest{Id: array, Held: new(false)})
			s.RunUntil(s.Now() + 0.1)
			tasks := ask[*tuttiv1.ListResponse](s, "a", &tuttiv1.ListRequest{Ids: []uint64{array}, SkipEstimates: true}).Jobs
			outside := slices.IndexFunc(tasks, func(task *tuttiv1.Summary) bool { return task.Cause == tuttiv1.Cause_CAUSE_THROTTLE })
			for _, task := range tasks[outside:] {
				if task.Cause != tuttiv1.Cause_CAUSE_THROTTLE {
					t.Fatalf("task %d waits, and task %d is %v", outside, task.ArrayIndex, task.State)
				}
			}
		})
	}
}
