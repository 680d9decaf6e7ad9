package scenarios

import (
	"fmt"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/site"
	"tutti/internal/lab/sim"
)

func TestADependentWaitsForAnEpilogThatOutlastsARestoresFence(t *testing.T) {
	t.Parallel()
	text := "name = 'stage'\n"
	for _, name := range groups[1:] {
		text += fmt.Sprintf("[[cluster]]\nname = '%[1]s'\nepilog_limit = '30m'\n[[cluster.nodes]]\nnames = '%[1]s1'\ncpus = 1\nmemory = '1G'\n", name)
	}
	config, err := site.Parse("stage.toml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	s := stageOf(t, config, sim.Options{Full: true})
	line := prolog("a1", 0, 0)
	line.Epilog = []float64{900, 900}
	s.send(0, line)
	s.restore("a", 1, 30, 35)
	s.RunUntil(5)
	spec := &tuttiv1.JobSpec{User: "ann", Limit: 10, Pieces: append(scriptOn("a"), scriptOn("b")...)}
	next := s.afterAny(ask[*tuttiv1.SubmitResponse](s, parent, &tuttiv1.SubmitRequest{Spec: spec}).Job.Id)
	s.wantStartOnC(next, 900, 920)
}
