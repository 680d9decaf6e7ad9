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

// missedWithScriptsOf promises 20 workflows one start, and counts those that miss it. A narrow link stands for a far larger crowd.
func missedWithScriptsOf(t *testing.T, bytes int, backlog ...*trace.Line) (missed int) {
	const count, start = 20, 25
	s := newStage(t, count, sim.Options{Full: true}, backlog...)
	s.Storm(sim.Weather{AgentBandwidth: 100_000}, minute)
	for i := range count {
		spec := from(start, job(fmt.Sprint("w", i), "ann", hour, on("a", 1), on("b", 1))).Spec(s.Zero())
		spec.Runtime = nil
		spec.Pieces[0].Script = &tuttiv1.Script{Text: "#!/bin/sh\n#" + strings.Repeat("x", bytes), Dir: "/"}
		spec.Pieces[1].Script = &tuttiv1.Script{Text: "#!/bin/sh\n", Dir: "/"}
		ask[*tuttiv1.SubmitResponse](s, parent, &tuttiv1.SubmitRequest{Spec: spec})
	}
	s.RunUntil(start - 10)
	promised := ask[*tuttiv1.ListResponse](s, parent, &tuttiv1.ListRequest{}).Jobs
	s.RunUntil(start + 6)
	for _, w := range promised {
		if w.State != tuttiv1.State_STATE_PROMISED || w.Start != s.Zero().Seconds()+start {
			t.Fatalf("it was not promised the start: %v", w)
		}
		if now := ask[*tuttiv1.GetResponse](s, parent, &tuttiv1.GetRequest{Id: w.Id}).Job; now.Attempt != 1 || now.Summary.State != tuttiv1.State_STATE_COMPLETED {
			missed++
		}
	}
	return missed
}

func TestManyLargeScriptsKeepOneStart(t *testing.T) {
	for _, bytes := range []int{16_000, 200_000} {
		t.Run(fmt.Sprint(bytes), func(t *testing.T) {
			if missed := missedWithScriptsOf(t, bytes); missed > 0 {
				t.Errorf("%d missed their start", missed)
			}
		})
	}
}

func TestKnownManyLargeScriptsMissOneStartOnNodesThatAreBusyUntilThen(t *testing.T) {
	busy := job("busy", "bob", 15, on("a", 20))
	busy.Limit = 15.5
	missed := missedWithScriptsOf(t, 1_000_000, busy)
	knownbug.Expect(t, "many large scripts with one start", errorIf(missed > 0, "%d missed their start", missed))
}
