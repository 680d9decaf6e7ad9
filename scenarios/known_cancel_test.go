package scenarios

import (
	"strings"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/knownbug"
	"tutti/internal/lab/trace"
)

func TestKnownAJobThatAHalfMadeCancelKeepsBlamesItsNodes(t *testing.T) {
	s := replicated(t)
	s.send(0, job("first", "ann", 8, on("a", 8)))
	s.send(2, job("j", "ann", 1, on("a", 8)))
	s.send(2, held(job("other", "ann", 1, on("b", 1))))
	s.RunUntil(6)
	s.Inject(fault(trace.Kill, "b", trace.AllReplicas, hour))
	ask[*tuttiv1.ChangeResponse](s, "a", &tuttiv1.ChangeRequest{Ids: []uint64{s.Number("j")}, Others: []uint64{s.Number("other")}, Cancel: true, Key: "k", Step: 1})
	s.RunUntil(2 * minute)
	j := s.get("j").Summary
	knownbug.Expect(t, "T29-6", errorIf(j.State == pending && strings.Contains(j.Reason, "nodes"), "on an idle cluster, it says %q", j.Reason))
}
