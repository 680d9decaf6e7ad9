package scenarios

import (
	"strings"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/trace"
)

func TestAJobThatAHalfMadeCancelKeepsSaysSo(t *testing.T) {
	for scheduler, pieces := range map[string][]trace.Piece{"a": {on("a", 8)}, "parent": {on("a", 4), on("a", 4)}} {
		t.Run(scheduler, func(t *testing.T) {
			s := replicated(t)
			s.send(0, job("first", "ann", 8, on("a", 8)))
			s.send(2, held(job("j", "ann", 1, pieces...)))
			s.send(2, held(job("other", "ann", 1, on("b", 1))))
			s.RunUntil(6)
			s.Inject(fault(trace.Kill, "b", trace.AllReplicas, hour))
			ids := []uint64{s.Number("j")}
			ask[*tuttiv1.ChangeResponse](s, scheduler, &tuttiv1.ChangeRequest{Ids: ids, Others: []uint64{s.Number("other")}, Cancel: true, Key: "k", Step: 1})
			ask[*tuttiv1.UpdateResponse](s, scheduler, &tuttiv1.UpdateRequest{Id: ids[0], Held: new(false)})
			s.RunUntil(2 * minute)
			listed := ask[*tuttiv1.ListResponse](s, scheduler, &tuttiv1.ListRequest{}).Jobs
			for _, j := range []*tuttiv1.Summary{s.get("j").Summary, listed[0]} {
				if !strings.Contains(j.Reason, "a cancel names it") {
					t.Errorf("on an idle cluster, %s says %q", scheduler, j.Reason)
				}
			}
			ask[*tuttiv1.ChangeResponse](s, scheduler, &tuttiv1.ChangeRequest{Ids: ids, Cancel: true, Key: "alone"})
			if state := s.get("j").Summary.State; state != tuttiv1.State_STATE_CANCELLED {
				t.Errorf("after a cancel of its own on %s, it is %v", scheduler, state)
			}
		})
	}
}
