package scenarios

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/site"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

// Each cluster's queue is deeper than the first survey, and most of it is distant.
func TestManyFullClustersFallSilentAndFillAgainWhenTheirNodesComeFree(t *testing.T) {
	t.Parallel()
	const clusters, nodes, waiting, freed = 24, 40, 3600, 30.0
	text, name := "name = 'stage'\n", func(c int) string { return fmt.Sprint("c", c) }
	for c := range clusters {
		text += fmt.Sprintf("[[cluster]]\nname = '%[1]s'\nreplicas = 1\nnodes_per_agent = %[2]d\n"+
			"[[cluster.nodes]]\nnames = '%[1]sn[1-%[2]d]'\ncpus = 1\nmemory = '1G'\n", name(c), nodes)
	}
	config, err := site.Parse("stage.toml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	s, dice := stageOf(t, config, sim.Options{Full: true}), rand.New(rand.NewPCG(1, 2))
	for c := range clusters {
		s.send(0, job(name(c), "zed", day, on(name(c), nodes)))
		s.send(freed, &trace.Line{Cancel: name(c)})
	}
	for i := range waiting {
		pair, size := dice.Perm(clusters), []int32{1, 1, 2, 4}[dice.IntN(4)]
		w := job(fmt.Sprint("w", i), fmt.Sprint("u", dice.IntN(20)), 3000, on(name(pair[0]), size), on(name(pair[1]), size))
		s.send(1+float64(i)/1000, limited(hour*float64(1+dice.IntN(4)), w))
	}
	var lastWord float64
	s.Watch(func(seen sim.Sighting) bool {
		if seen.Message.GetToChild().GetAims() != nil || seen.Message.GetToParent().GetSurvey() != nil {
			lastWord = s.Now()
		}
		return false
	})
	if s.RunUntil(freed - 0.1); lastWord > freed-10 {
		t.Errorf("a survey or an aim was sent at %.1f", lastWord)
	}
	s.RunUntil(freed + 1)
	var busy int32
	for c := range clusters {
		status, err := sim.Ask[*tuttiv1.StatusResponse](s.Sim, 1+c, &tuttiv1.StatusRequest{})
		if err != nil {
			t.Fatal(err)
		}
		busy += status.Classes[0].Busy
	}
	t.Logf("%d nodes are busy", busy)
	if busy < clusters*nodes*85/100 {
		t.Errorf("a second after %d came free, want 85%% or more", clusters*nodes)
	}
	s.finish(freed + 2)
}
