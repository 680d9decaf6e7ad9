package scenarios

import (
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

func TestAReleasesSecondRoundDoesNotOvertakeItsWorkflowOnASlowLink(t *testing.T) {
	s := replicated(t)
	held := true
	workflow, lower := job("w", "ann", hour, on("a", 8), on("b", 8)), job("lower", "ann", day, on("a", 8))
	workflow.Held, lower.Held = &held, &held
	s.send(0, workflow)
	s.send(1, lower)
	s.send(5, fault(sim.Unlink, "a", trace.AllReplicas, 0.3))
	s.RunUntil(5.01)
	for _, step := range []tuttiv1.ChangeRequest_Step{tuttiv1.ChangeRequest_STEP_PREPARE, 0} {
		for _, id := range []string{"lower", "w"} {
			group := map[string]string{"lower": "a", "w": parent}[id]
			ask[*tuttiv1.ChangeResponse](s, group, &tuttiv1.ChangeRequest{Ids: []uint64{s.Number(id)}, Held: new(false), Key: "k", Step: step})
		}
	}
	s.wantAt(20, "w", running)
}
