package scenarios

import (
	"fmt"
	"strings"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/knownbug"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

func sweep(nodes int32, after ...*tuttiv1.Dependency) *tuttiv1.JobSpec {
	return &tuttiv1.JobSpec{Name: "sweep", User: "ann", Limit: 60, After: after, Pieces: []*tuttiv1.Piece{{Cluster: "a", Nodes: nodes}}}
}

func singleton(namesake uint64) *tuttiv1.Dependency {
	return &tuttiv1.Dependency{Kind: tuttiv1.Dependency_KIND_SINGLETON, Job: namesake}
}

func TestASingletonWaitsForEachOfThousandsOfNamesakes(t *testing.T) {
	for _, straggler := range []int{0, 999, 1000, 2000} {
		for _, array := range []*tuttiv1.Array{nil, {Indices: "1-2"}} {
			t.Run(fmt.Sprint(straggler, array != nil), func(t *testing.T) {
				s := newStage(t, 4, sim.Options{Full: true})
				last := sweep(1, singleton(0))
				last.Array = array
				var ids []uint64
				for range 2001 {
					spec := sweep(1)
					spec.Held = true
					ids = append(ids, s.submitTo(clusterA, spec))
					last.After = append(last.After, singleton(ids[len(ids)-1]))
				}
				id := s.submitTo(0, last)
				cancel := func(id uint64) {
					if _, err := sim.Ask[*tuttiv1.CancelResponse](s.Sim, clusterA, &tuttiv1.CancelRequest{Id: id}); err != nil {
						t.Fatal(err)
					}
				}
				for i, other := range ids {
					if i != straggler {
						cancel(other)
					}
				}
				s.Strike(fault(trace.Kill, parent, trace.Leader, 1), s.leaderOf(0)...)
				s.wantAllAt(200, tuttiv1.State_STATE_WAITING, id)
				cancel(ids[straggler])
				s.wantAllAt(400, tuttiv1.State_STATE_COMPLETED, id)
			})
		}
	}
}

func TestASingletonKeepsOffTheNodesThatItExcludes(t *testing.T) {
	for _, drain := range []bool{false, true} {
		t.Run(fmt.Sprint("drained ", drain), func(t *testing.T) {
			s := newStage(t, 4, sim.Options{})
			excluding := func(spec *tuttiv1.JobSpec) *tuttiv1.JobSpec {
				spec.Pieces[0].Exclude = "a1"
				return spec
			}
			other := excluding(sweep(1))
			other.Name = "other"
			s.submitTo(clusterA, other)
			s.RunUntil(5)
			// Three nodes are idle, but one of them is a1.
			id := s.submitTo(0, excluding(sweep(3, singleton(0))))
			s.wantAllAt(30, tuttiv1.State_STATE_WAITING, id)
			if drain {
				if _, err := sim.Ask[*tuttiv1.DrainResponse](s.Sim, clusterA, &tuttiv1.DrainRequest{Nodes: "a1", Reason: "broken"}); err != nil {
					t.Fatal(err)
				}
			}
			s.wantAllAt(70, tuttiv1.State_STATE_RUNNING, id)
			got, err := sim.Ask[*tuttiv1.GetResponse](s.Sim, 0, &tuttiv1.GetRequest{Id: id})
			if err != nil || !strings.Contains(got.String(), `"a[2-4]"`) {
				t.Errorf("it is not on a[2-4]: %v, %v", got, err)
			}
		})
	}
}

func TestKnownASingletonIsPaddedWhileEnoughOtherNodesAreIdle(t *testing.T) {
	s := withGPUs(t, 1, 1, "")
	s.send(0, reservation("night", 5, hour, on("b", 2)))
	s.RunUntil(10)
	spec := sweep(1, singleton(0))
	spec.Pieces[0].Cluster, spec.Pieces[0].Exclude = "b", "b[1-6]"
	id := s.submitTo(0, spec)
	s.RunUntil(20)
	knownbug.Expect(t, "T23-5", errorIf(s.stateOfID(id) == waiting, "it waits beside two idle nodes"))
}
