package sbatch

import (
	"strings"
	"testing"

	"tutti/internal/contract/site"
)

func TestSmallJobsTakeTheSmallestKindThatFits(t *testing.T) {
	s, err := site.Parse("site.toml", []byte(`name = "s"
[[cluster]]
name = "c"
nodes = [
  {names = "gpu[1-4]", cpus = 64, memory = "512G", gpus = 4},
  {names = "half[1-4]", cpus = 64, memory = "512G", gpus = 4, slices = 2},
  {names = "quarter[1-4]", cpus = 64, memory = "512G", gpus = 4, slices = 4},
  {names = "cpu[1-4]", cpus = 64, memory = "256G"},
  {names = "core[1-4]", cpus = 64, memory = "256G", slices = 64}]`))
	if err != nil {
		t.Fatal(err)
	}
	type first struct{ nodes, slices int }
	for options, want := range map[string]first{
		"--gres=gpu:1 -c 4": {1, 4}, "--gres=gpu:1 -c 20": {1, 2}, "-G 2": {1, 2}, "-G 3": {1, 0}, "-n 1": {1, 64}, "--mem=2G": {1, 64},
		"-N 3 --gres=gpu:1": {3, 4}, "-n 8 --gpus-per-task=1": {2, 0}, "-n 129": {3, 0},
		"-N 1": {1, 0}, "-N 2 --ntasks-per-node=1": {2, 0}, "-p gpu": {1, 0}, "-p gpu -c 2": {1, 4}, "-c 1 --exclusive": {1, 0}, "-G 1 --mem=0": {1, 0},
	} {
		r := request("-t 5", strings.Fields(options)...)
		r.Site = FromFile(s)
		piece, c := mustRead(t, r).Spec.Pieces[0], s.Clusters[0]
		if got := (first{int(piece.Nodes), c.Classes[c.Matching(piece)[0]].Slices}); got != want {
			t.Errorf("%s takes %+v, want %+v", options, got, want)
		}
	}
}
