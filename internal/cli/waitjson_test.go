package cli

import (
	"strings"
	"testing"

	"tutti/api/tuttiv1"
)

func TestAWaitDropsTheEnvironmentOfEveryChoice(t *testing.T) {
	piece := func(or ...*tuttiv1.Piece) *tuttiv1.Piece {
		return &tuttiv1.Piece{Script: &tuttiv1.Script{Env: []string{"TOKEN=secret"}}, Or: or}
	}
	job := &tuttiv1.Job{Summary: &tuttiv1.Summary{}, Spec: &tuttiv1.JobSpec{Pieces: []*tuttiv1.Piece{piece()}}, Asked: []*tuttiv1.Piece{piece(piece())}}
	if finishedAsJSON(job); strings.Contains(job.String(), "secret") {
		t.Errorf("it leaves %v", job)
	}
}
