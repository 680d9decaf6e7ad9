package scenarios

import (
	"testing"

	"tutti/internal/contract/site"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

// The cluster has 8 plain nodes and 4 with GPUs.
func TestARangeGrowsBesideAPieceThatTakesAWholeKind(t *testing.T) {
	plain := trace.Piece{Cluster: "a", Nodes: 1, MaxNodes: 12}
	for want, pieces := range map[string][]trace.Piece{
		"a:8+a:4":  {plain, {Cluster: "a", Nodes: 4, GPUs: 1}},
		"a:4+a:8":  {{Cluster: "a", Nodes: 4, GPUs: 1}, plain},
		"a:3+a:9":  {{Cluster: "a", Nodes: 1, MaxNodes: 3, GPUs: 1}, plain},
		"a:11+a:1": {plain, {Cluster: "a", Nodes: 1, MaxNodes: 3, GPUs: 1}},
	} {
		t.Run(want, func(t *testing.T) {
			t.Parallel()
			config, err := site.Parse("stage.toml", []byte("name = 'stage'\n[[cluster]]\nname = 'a'\n"+
				"[[cluster.nodes]]\nnames = 'a[1-8]'\ncpus = 1\nmemory = '1G'\n[[cluster.nodes]]\nnames = 'g[1-4]'\ncpus = 1\nmemory = '1G'\ngpus = 1\n"))
			if err != nil {
				t.Fatal(err)
			}
			s := stageOf(t, config, sim.Options{})
			s.send(0, job("w", "ann", hour, pieces...))
			if got := s.wantAt(5, "w", running).Where; got != want {
				t.Errorf("it runs as %s", got)
			}
			s.finish(10)
		})
	}
}
