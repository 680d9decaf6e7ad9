package jobspec

import (
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/site"
)

func TestAStageInCountsUnderCapsAndAllowances(t *testing.T) {
	config, err := site.Parse("site.toml", []byte("name = 's'\n[[cluster]]\nname = 'a'\nnodes = [{names = 'n', cpus = 2, memory = '8G'}]\n[[account]]\nname = 'lab'\nmax_job_limit = '1h'\n"))
	if err != nil {
		t.Fatal(err)
	}
	for prepare, refused := range map[float64]bool{3600: false, 7200: true} {
		spec := &tuttiv1.JobSpec{User: "ann", Account: "lab", Limit: 3600, Pieces: []*tuttiv1.Piece{{Nodes: 2, PrepareLimit: prepare}}}
		if err := OverCap(config, spec); (err != nil) != refused || NodeSeconds(spec) != 2*(3600+prepare) {
			t.Errorf("with a prepare_limit of %v s, it books %v node-seconds, and the cap says %v", prepare, NodeSeconds(spec), err)
		}
	}
}

func TestAnAlternativeThatSharesAScriptAcrossSitesSharesItsPrepareLimit(t *testing.T) {
	piece := &tuttiv1.Piece{
		Cluster: "coast/p", PrepareLimit: 300, Script: &tuttiv1.Script{Text: "true", Prepare: "true"},
		Or: []*tuttiv1.Piece{{Cluster: "a"}, {Cluster: "b", PrepareLimit: 30}},
	}
	CopyScriptBetween(piece, Remote)
	tidyStageIn(piece)
	if a, b := piece.Or[0].PrepareLimit, piece.Or[1].PrepareLimit; a != 300 || b != 30 {
		t.Errorf("want the piece's 300 s and its own 30 s, got %v and %v", a, b)
	}
}
