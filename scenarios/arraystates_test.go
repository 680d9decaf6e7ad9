package scenarios

import (
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/trace"
)

// twoTasks submits an array whose tasks run one at a time, each on all of its clusters' nodes.
func (s *stage) twoTasks(group string, clusters ...string) (describe func() *tuttiv1.Summary) {
	spec := &tuttiv1.JobSpec{Limit: hour, Array: &tuttiv1.Array{Indices: "1-2", Throttle: 1}}
	for _, cluster := range clusters {
		spec.Pieces = append(spec.Pieces, &tuttiv1.Piece{Cluster: cluster, Nodes: 8})
	}
	id := ask[*tuttiv1.SubmitResponse](s, group, &tuttiv1.SubmitRequest{Spec: spec}).Job.Id
	return func() *tuttiv1.Summary {
		return ask[*tuttiv1.GetResponse](s, group, &tuttiv1.GetRequest{Id: id}).Job.Summary
	}
}

func TestAnArrayWhoseOnlyStartIsUnconfirmedIsUnknown(t *testing.T) {
	s := replicated(t)
	s.RunUntil(3)
	s.silence(trace.Pause, "a[1-8]", 30)
	describe := s.twoTasks("a", "a")
	for _, at := range []float64{5, 10, 20} {
		s.RunUntil(at)
		if array := describe(); array.State != tuttiv1.State_STATE_UNKNOWN || array.Start != 0 {
			t.Errorf("at %g s it is %v", at, array)
		}
	}
}

func TestAnArrayKeepsItsStartThroughARequeue(t *testing.T) {
	for group, clusters := range map[string][]string{"a": {"a"}, parent: {"a", "b"}} {
		t.Run(group, func(t *testing.T) {
			s := replicated(t)
			s.RunUntil(3)
			describe := s.twoTasks(group, clusters...)
			s.RunUntil(20)
			start := describe().Start
			s.Inject(nodeDown("a1", hour))
			s.RunUntil(60)
			s.Inject(fault(trace.Kill, group, trace.Leader, 1))
			s.RunUntil(70)
			if array := describe(); start == 0 || array.State != tuttiv1.State_STATE_RUNNING || array.Start != start {
				t.Errorf("it started at %f, and is now %v", start, array)
			}
		})
	}
}
