package scenarios

import (
	"strings"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

func TestAChargeThatLacksAnUnheardClusterSaysSo(t *testing.T) {
	s := replicated(t)
	s.send(0, job("w", "ann", 500, on("a", 1), on("b", 1)))
	s.send(20, fault(trace.Kill, parent, trace.Leader, 5))
	s.At(19, func() { s.Inject(fault(sim.Unlink, "b", trace.AllReplicas, 30)) })
	s.RunUntil(30)
	ask[*tuttiv1.CancelResponse](s, parent, &tuttiv1.CancelRequest{Id: s.Number("w")})
	for _, at := range []float64{40, 70} {
		s.RunUntil(at)
		if job := ask[*tuttiv1.HistoryResponse](s, parent, &tuttiv1.HistoryRequest{}).Jobs[0]; strings.Contains(job.Reason, "partial until b") != (at == 40) {
			t.Errorf("at %g s it is %v", at, job)
		}
	}
}
