package scenarios

import (
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/lab/trace"
)

// The script's machine is cut off until 300 s, and its cluster forgets it at 15 s.
func TestNoDependentStartsBehindARestoredClustersFence(t *testing.T) {
	cancel := func(s *stage, id uint64) { ask[*tuttiv1.CancelResponse](s, parent, &tuttiv1.CancelRequest{Id: id}) }
	settle := func(s *stage, id uint64) {
		ask[*tuttiv1.UpdateResponse](s, parent, &tuttiv1.UpdateRequest{Id: id, Settle: tuttiv1.State_STATE_FAILED})
	}
	for name, test := range map[string]struct {
		at  float64
		end func(*stage, uint64)
	}{"cancelled before": {17, cancel}, "cancelled after": {40, cancel}, "settled": {40, settle}} {
		for where, more := range map[string]string{" at home": "", " at a partner": twoSites} {
			t.Run(name+where, func(t *testing.T) {
				t.Parallel()
				s := stageAnd(t, more)
				s.restore("b", 5, 15, 20)
				id := s.startUnheard(290)
				spec := &tuttiv1.JobSpec{
					User: "ann", Limit: 5, Pieces: []*tuttiv1.Piece{{Cluster: "a", Nodes: 1}, {Cluster: "c", Nodes: 1}},
					After: []*tuttiv1.Dependency{{Kind: tuttiv1.Dependency_KIND_AFTER_ANY, Job: id}},
				}
				next := ask[*tuttiv1.SubmitResponse](s, parent, &tuttiv1.SubmitRequest{Spec: spec}).Job.Id
				s.RunUntil(test.at)
				test.end(s, id)
				s.RunUntil(50)
				s.Strike(fault(trace.Kill, parent, trace.Leader, 5), s.Pick(core.ParentGroup, trace.Leader)...)
				s.RunUntil(290)
				s.wantListed(next, tuttiv1.State_STATE_WAITING, "")
				s.RunUntil(330)
				s.wantListed(next, tuttiv1.State_STATE_COMPLETED, "")
			})
		}
	}
}
