package explore

import (
	"testing"

	"tutti/internal/lab/record"
	"tutti/internal/lab/trace"
)

func TestOnlyAnOrdinaryJobsLeasesMayEndFarApart(t *testing.T) {
	t.Parallel()
	piece := trace.Piece{Cluster: "ash", Nodes: 2, Or: []trace.Piece{{Cluster: "beech", Nodes: 2}}}
	for name, job := range map[string]record.Submit{
		"ordinary": {Pieces: []trace.Piece{piece}},
		"booking":  {Pieces: []trace.Piece{piece}, Book: true},
		"workflow": {Pieces: []trace.Piece{piece, piece}},
	} {
		err := checkLeases(&record.Record{Submits: []record.Submit{job}, Runs: []record.Run{
			{Nodes: "ash1", End: new(20.0), Outcome: record.KilledAlone}, {Nodes: "ash2", End: new(60.0), Outcome: record.KilledAlone},
		}})
		if (err == nil) != (name == "ordinary") {
			t.Errorf("%s: %v", name, err)
		}
	}
}
