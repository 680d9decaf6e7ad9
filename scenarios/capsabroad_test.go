package scenarios

import (
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/sim"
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

// The second has a priority, and goes first only if its host grants that in the end.
func TestTwoSitesCapsFollowAChangeOfThePriorityThatIsGranted(t *testing.T) {
	for name, test := range map[string]struct {
		before, after int32
		killed        []string
		want          string
	}{
		"lowered":                      {9, 0, nil, "first"},
		"lowered, and a leader is new": {9, 0, []string{"north"}, "first"},
		"raised":                       {0, 9, nil, "second"},
		"raised, and leaders are new":  {0, 9, []string{"north", "a"}, "second"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := stageAnd(t, twoSites+"[policy.users.ann]\nmax_nodes = 2\n")
			grant := func(priority int32) {
				offer := &tuttiv1.Offer{Clusters: []string{"b"}, Users: []*tuttiv1.Offer_User{{Theirs: "ann", Ours: "ann"}}, NodeHours: 100, Priority: priority}
				if _, err := sim.Ask[*tuttiv1.PartnersResponse](s.Sim, south, &tuttiv1.PartnersRequest{Name: "north", Change: &tuttiv1.PartnersRequest_Offer{Offer: offer}}); err != nil {
					t.Fatal(err)
				}
			}
			s.RunUntil(0)
			grant(test.before)
			for i, id := range []string{"running", "first", "second"} {
				s.send(float64(i+1), job(id, "ann", 20, on("a", 2), on("b", 2)))
			}
			s.RunUntil(5)
			ask[*tuttiv1.UpdateResponse](s, parent, &tuttiv1.UpdateRequest{Id: s.Number("second"), Priority: new(int32(5))})
			s.RunUntil(7)
			grant(test.after)
			s.RunUntil(9)
			for _, group := range test.killed {
				s.Inject(fault(trace.Kill, group, trace.Leader, 2))
			}
			s.RunUntil(30)
			s.wantFate(test.want, tuttiv1.State_STATE_RUNNING, "")
		})
	}
}
