package scenarios

import (
	"fmt"
	"strings"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

func TestAnArrayRunsThoughEachScriptTakesLongerToCrossThanAStartAllows(t *testing.T) {
	for _, c := range []struct {
		bytes, bandwidth int
		once, failover   bool
	}{{1_000_000, 100_000, false, false}, {1_000_000, 100_000, true, true}, {200_000, 40_000, false, true}, {200_000, 40_000, true, false}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			s := newStage(t, 20, sim.Options{Full: true})
			s.Storm(sim.Weather{AgentBandwidth: float64(c.bandwidth)}, hour)
			spec := job("array", "ann", hour, on("a", 2)).Spec(s.Zero())
			spec.Runtime, spec.Array, spec.NoRequeue = nil, &tuttiv1.Array{Indices: "1-8"}, c.once
			spec.Pieces[0].Script = &tuttiv1.Script{Text: "#!/bin/sh\n#" + strings.Repeat("x", c.bytes), Dir: "/"}
			id := ask[*tuttiv1.SubmitResponse](s, "a", &tuttiv1.SubmitRequest{Spec: spec}).Job.Id
			if c.failover {
				s.send(7, fault(trace.Kill, "a", trace.Leader, minute))
			}
			s.RunUntil(2 * minute)
			if array := ask[*tuttiv1.GetResponse](s, "a", &tuttiv1.GetRequest{Id: id}).Job.Summary; array.State != completed {
				t.Errorf("it is %v: %s", array.State, array.Reason)
			}
		})
	}
}
