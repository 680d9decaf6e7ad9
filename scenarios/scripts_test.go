package scenarios

import (
	"fmt"
	"strings"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/knownbug"
	"tutti/internal/contract/site"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

func (s *stage) keepOneStart(bytes int, nodes int32) {
	if err := s.missOneStart(bytes, nodes); err != nil {
		s.t.Error(err)
	}
}

// missOneStart promises 20 workflows one start, with scripts of a size on so many nodes of a. A narrow link stands for a far larger crowd.
func (s *stage) missOneStart(bytes int, nodes int32) error {
	const count, start = 20, 25
	s.Storm(sim.Weather{AgentBandwidth: 100_000}, minute)
	for i := range count {
		spec := from(start, job(fmt.Sprint("w", i), "ann", hour, on("a", nodes), on("b", 1))).Spec(s.Zero())
		spec.Runtime = nil
		spec.Pieces[0].Script = &tuttiv1.Script{Text: "#!/bin/sh\n#" + strings.Repeat("x", bytes), Dir: "/"}
		spec.Pieces[1].Script = &tuttiv1.Script{Text: "#!/bin/sh\n", Dir: "/"}
		ask[*tuttiv1.SubmitResponse](s, parent, &tuttiv1.SubmitRequest{Spec: spec})
	}
	s.RunUntil(start - 10)
	promised := ask[*tuttiv1.ListResponse](s, parent, &tuttiv1.ListRequest{}).Jobs
	s.RunUntil(start + 6)
	missed := 0
	for _, w := range promised {
		if w.State != tuttiv1.State_STATE_PROMISED || w.Start != s.Zero().Seconds()+start {
			s.t.Fatalf("it was not promised the start: %v", w)
		}
		if now := ask[*tuttiv1.GetResponse](s, parent, &tuttiv1.GetRequest{Id: w.Id}).Job; now.Attempt != 1 || now.Summary.State != tuttiv1.State_STATE_COMPLETED {
			missed++
		}
	}
	return errorIf(missed > 0, "%d missed their start", missed)
}

func TestManyLargeScriptsKeepOneStart(t *testing.T) {
	for _, bytes := range []int{16_000, 200_000} {
		t.Run(fmt.Sprint(bytes), func(t *testing.T) { newStage(t, 20, sim.Options{Full: true}).keepOneStart(bytes, 1) })
	}
}

// Each link needs longer for its scripts than the nodes are idle.
func TestManyLargeScriptsKeepOneStartOnNodesThatAreBusyUntilThen(t *testing.T) {
	busy := func(nodes int32) *trace.Line {
		line := job("busy", "bob", 15, on("a", nodes))
		line.Limit = 15.5
		return line
	}
	t.Run("five to an agent", func(t *testing.T) { newStage(t, 20, sim.Options{Full: true}, busy(20)).keepOneStart(400_000, 1) })
	for _, killed := range []float64{12, 24} {
		t.Run(fmt.Sprint("on three agents each, with a leader killed at ", killed), func(t *testing.T) {
			t.Parallel()
			const cluster = "[[cluster]]\nname = '%[1]s'\nnodes_per_agent = %[2]d\n[[cluster.nodes]]\nnames = '%[1]s[1-60]'\ncpus = 1\nmemory = '1G'\n"
			config, err := site.Parse("stage.toml", []byte("name = 'stage'\n"+fmt.Sprintf(cluster, "a", 1)+fmt.Sprintf(cluster, "b", 60)))
			if err != nil {
				t.Fatal(err)
			}
			s := stageOf(t, config, sim.Options{Full: true}, busy(60))
			s.send(killed, fault(trace.Kill, "a", trace.Leader, minute))
			s.keepOneStart(1_000_000, 3)
		})
	}
}

func TestNoStartIsPromisedThatItsScriptsCannotReach(t *testing.T) {
	busy := job("busy", "bob", 15, on("a", 20))
	busy.Limit = 15.5
	knownbug.Expect(t, "E76", newStage(t, 20, sim.Options{Full: true}, busy).missOneStart(1_000_000, 1))
}
