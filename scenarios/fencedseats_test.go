package scenarios

import (
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
	"tutti/internal/scheduling/jobspec"
)

// cutOff isolates b's machine until 300 s.
func (s *stage) cutOff() {
	s.Strike(fault(trace.Isolate, "b", trace.OneAgent, 300-s.Now()), core.Addr{Peer: core.Peer{Group: clusterB, Agent: 1}})
}

func scriptOn(cluster string, or ...*tuttiv1.Piece) []*tuttiv1.Piece {
	return []*tuttiv1.Piece{{Cluster: cluster, Nodes: 1, Script: &tuttiv1.Script{Text: "true", Dir: "/"}, Or: or}}
}

func (s *stage) submitTo(group int, spec *tuttiv1.JobSpec) uint64 {
	s.t.Helper()
	spec.User = "ann"
	return ask[*tuttiv1.SubmitResponse](s, groups[group], &tuttiv1.SubmitRequest{Spec: spec}).Job.Id
}

func (s *stage) submitAfter(group int, id uint64) uint64 {
	s.t.Helper()
	after := []*tuttiv1.Dependency{{Kind: tuttiv1.Dependency_KIND_AFTER_ANY, Job: id}}
	return s.submitTo(group, &tuttiv1.JobSpec{Limit: 5, Pieces: []*tuttiv1.Piece{{Cluster: groups[group], Nodes: 4}}, After: after})
}

func (s *stage) stateOfID(id uint64) tuttiv1.State {
	s.t.Helper()
	return ask[*tuttiv1.ListResponse](s, groups[core.GroupOf(id)], &tuttiv1.ListRequest{Ids: []uint64{id}, Partial: true}).Jobs[0].State
}

func (s *stage) wantAllAt(at float64, state tuttiv1.State, ids ...uint64) {
	s.t.Helper()
	s.RunUntil(at)
	for _, id := range ids {
		if got := s.stateOfID(id); got != state {
			s.t.Errorf("at %.1f, want %d to be %v, got %v", at, id, state, got)
		}
	}
}

// The first task may be running on b, which has forgotten it. The second could run on c.
func TestAThrottleHoldsBehindARestoredClustersFence(t *testing.T) {
	for name, more := range map[string]string{"at home": "", "at a partner": twoSites} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := stageAnd(t, more)
			s.restore("b", 5, 15, 20)
			s.send(0, job("filler", "bob", 12, on("c", 4)))
			s.RunUntil(10)
			s.On(sim.AgentGo, func(sim.Sighting) { s.cutOff() })
			array := s.submitTo(core.ParentGroup, &tuttiv1.JobSpec{
				Limit: 600, NoRequeue: true, Pieces: scriptOn("b", scriptOn("c")...), Array: &tuttiv1.Array{Indices: "0-1", Throttle: 1},
			})
			s.wantAllAt(290, tuttiv1.State_STATE_WAITING, jobspec.TaskID(array, 0), jobspec.TaskID(array, 1))
			s.wantAllAt(330, tuttiv1.State_STATE_COMPLETED, jobspec.TaskID(array, 1))
		})
	}
}

// The backup has it held, and cannot say whether it has since been sent to the machine that is cut off.
func TestAnOrdinaryJobsDependentsWaitForItsClustersFence(t *testing.T) {
	for name, test := range map[string]struct {
		array   *tuttiv1.Array
		awaited uint64
	}{"a job": {}, "an array": {array: &tuttiv1.Array{Indices: "0-1"}}, "a task": {&tuttiv1.Array{Indices: "0-1"}, core.MaxGroups}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := stageAnd(t, "")
			s.restore("b", 5, 15, 20)
			s.RunUntil(1)
			done := s.submitTo(clusterB, &tuttiv1.JobSpec{Limit: 1, Pieces: scriptOn("b")})
			id := s.submitTo(clusterB, &tuttiv1.JobSpec{Limit: 600, Held: true, Pieces: scriptOn("b"), Array: test.array})
			old := s.submitAfter(clusterA, id+test.awaited)
			s.At(12, s.cutOff)
			s.RunUntil(40)
			ask[*tuttiv1.CancelResponse](s, "b", &tuttiv1.CancelRequest{Id: id})
			late, free := s.submitAfter(clusterA, id+test.awaited), s.submitAfter(clusterA, done)
			s.wantAllAt(60, tuttiv1.State_STATE_COMPLETED, free)
			s.Inject(fault(trace.Kill, "b", trace.Leader, 5))
			s.wantAllAt(290, tuttiv1.State_STATE_PENDING, old, late)
			s.wantAllAt(330, tuttiv1.State_STATE_COMPLETED, old, late)
		})
	}
}

// It starts after the backup. Its dependent needs all of b, so it can run only once that has stopped.
func TestACancelStopsAJobWhoseStartItsClusterHasForgotten(t *testing.T) {
	for name, cut := range map[string]bool{"in touch": false, "cut off": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := stageAnd(t, "")
			s.restore("b", 5, 15, 20)
			s.RunUntil(1)
			id := s.submitTo(clusterB, &tuttiv1.JobSpec{Limit: 600, Held: true, Pieces: []*tuttiv1.Piece{{Cluster: "b", Nodes: 1}}})
			s.RunUntil(10)
			ask[*tuttiv1.UpdateResponse](s, "b", &tuttiv1.UpdateRequest{Id: id, Held: new(false)})
			if cut {
				s.At(12, s.cutOff)
			}
			s.RunUntil(40)
			ask[*tuttiv1.CancelResponse](s, "b", &tuttiv1.CancelRequest{Id: id})
			s.wantAllAt(330, tuttiv1.State_STATE_COMPLETED, s.submitAfter(clusterB, id))
		})
	}
}

func TestATaskThatBeganAfterTheBackupHasItsSeat(t *testing.T) {
	t.Parallel()
	s := stageAnd(t, "")
	s.restore("b", 5, 15, 20)
	s.RunUntil(1)
	array := s.submitTo(clusterB, &tuttiv1.JobSpec{
		Limit: 600, Held: true, Pieces: []*tuttiv1.Piece{{Cluster: "b", Nodes: 1}}, Array: &tuttiv1.Array{Indices: "0-1", Throttle: 1},
	})
	for place, at := range []float64{10, 40} {
		s.RunUntil(at)
		ask[*tuttiv1.UpdateResponse](s, "b", &tuttiv1.UpdateRequest{Id: jobspec.TaskID(array, place), Held: new(false)})
	}
	s.RunUntil(50)
	if busy := ask[*tuttiv1.StatusResponse](s, "b", &tuttiv1.StatusRequest{}).Classes[0].Busy; busy != 1 {
		t.Errorf("%d tasks run under a throttle of 1", busy)
	}
}
