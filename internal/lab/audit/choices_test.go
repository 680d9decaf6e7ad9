package audit

import (
	"strings"
	"testing"

	"tutti/internal/lab/record"
	"tutti/internal/lab/trace"
)

// goodChoice is the good record, with "w" on the alternative of its second piece.
func goodChoice() draft {
	d := good()
	d.submit("w").Pieces = []trace.Piece{
		{Cluster: "a", Nodes: 2, MaxNodes: 4}, {Cluster: "a", Nodes: 3, Or: []trace.Piece{{Cluster: "b", Nodes: 2}}},
	}
	d.Promises[0].Where, d.Promises[1].Where = "a:4+b:2", "a:4+b:2"
	for i := range d.Runs {
		if run := &d.Runs[i]; run.ID == "w" {
			run.Piece = new(int(run.Cluster[0] - 'a'))
		}
	}
	return d
}

func TestFlawsInAChoiceAreCaught(t *testing.T) {
	if report := Check(goodChoice().Record); !report.OK() {
		t.Fatal(report)
	}
	last := func(d draft) *record.Run { return &d.Runs[len(d.Runs)-1] }
	for want, spoil := range map[string]func(draft){
		"held more than any one combination": func(d draft) { d.Holds[0].Count = 7 },
		"none of its alternatives asks for":  func(d draft) { last(d).Piece, d.Runs[len(d.Runs)-2].Piece = new(0), new(1) },
		"started only in part":               func(d draft) { d.Runs[len(d.Runs)-2].Nodes = "a[1-3]" },
		"more nodes":                         func(d draft) { d.Promises[1].Where = "a:3+b:2" },
		"booked a start at": func(d draft) {
			d.submit("w").Pieces = []trace.Piece{{Cluster: "a", Nodes: 4, MaxNodes: 5}}
			d.Holds[0].From = 198
		},
		"one of its alternatives had had room": func(d draft) {
			d.addJob("idle", "dan", 300, record.Pending, trace.Piece{Cluster: "a", Nodes: 8, Or: []trace.Piece{{Cluster: "b", Nodes: 8}}})
		},
	} {
		d := goodChoice()
		spoil(d)
		if report := Check(d.Record); report.OK() || !strings.Contains(report.String(), want) {
			t.Errorf("want a violation that mentions %q, got:\n%v", want, report)
		}
	}
}
