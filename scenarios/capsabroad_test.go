package scenarios

import (
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/trace"
)

// Each site allows one of the two at a time, and by its own times would take another first.
func TestTwoSitesCapsAdmitTheSameWorkflowFirst(t *testing.T) {
	for name, test := range map[string]struct {
		home string
		at   float64
	}{"from two homes at once": {"south", 1}, "from two homes in turn": {"south", 1.01}, "from one home": {"north", 2}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := stageAnd(t, twoSites+"[policy.users.ann]\nmax_nodes = 2\n")
			second := job("second", "ann", 10, on("a", 2), on("b", 2))
			second.Home = test.home
			s.send(1, job("first", "ann", 10, on("a", 2), on("b", 2)))
			s.send(test.at, second)
			s.finish(40).wantUndisturbed("first", "second")
		})
	}
}

// A new leader lines its parts up afresh, so the other cluster must have followed the change too.
func TestANewPriorityCountsUnderACapOnEveryCluster(t *testing.T) {
	t.Parallel()
	s := stageAnd(t, "[policy.users.ann]\nmax_nodes = 2\n")
	for i, id := range []string{"running", "first", "raised"} {
		s.send(float64(i), job(id, "ann", 20, on("a", 2), on("b", 2)))
	}
	s.RunUntil(5)
	ask[*tuttiv1.UpdateResponse](s, parent, &tuttiv1.UpdateRequest{Id: s.Number("raised"), Priority: new(int32(5))})
	s.At(10, func() { s.Inject(fault(trace.Kill, "b", trace.Leader, 2)) })
	s.RunUntil(30)
	s.wantFate("raised", tuttiv1.State_STATE_RUNNING, "")
}
