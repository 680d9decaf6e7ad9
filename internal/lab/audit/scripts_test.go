package audit

import (
	"slices"
	"testing"

	"tutti/internal/lab/record"
	"tutti/internal/lab/trace"
)

// soundScripts returns the record of a model on n2 that does its work in 10 s, and then saves to its service on n1.
// Its processes are those two, after a prolog and before an epilog on n2.
func soundScripts() *record.Record {
	process := func(kind string, piece int, node string, start, end float64) record.Process {
		return record.Process{Kind: kind, ID: "j", Attempt: 1, Piece: piece, Cluster: "c", Nodes: node, Start: start, Begun: &start, Limit: 60, Exit: &end, End: &end}
	}
	service, model := process(record.Script, 0, "n1", 2, 13), process(record.Script, 1, "n2", 2, 12)
	service.Stopped, service.Told, service.Outcome, service.Ordered = new(12.5), new(12.5), record.Completed, true
	model.Stopped, model.Outcome, model.Done, model.Checkpoints = new(12.0), record.Completed, true, []record.Checkpoint{{At: 12, Stored: true}}
	return &record.Record{
		Site:      &record.Site{Clusters: []record.Cluster{{Name: "c", Names: "n[1-3]"}}},
		Submits:   []record.Submit{{ID: "j", Pieces: []trace.Piece{{Cluster: "c", Nodes: 1, Service: true}, {Cluster: "c", Nodes: 1}}}},
		Finals:    []record.Final{{ID: "j", State: record.Completed}},
		Processes: []record.Process{process(record.Prolog, 1, "n2", 0, 1), service, model, process(record.Epilog, 1, "n2", 14, 15)},
	}
}

func TestEachRuleForScriptsCatchesItsBreachAndNoOther(t *testing.T) {
	const service, model, epilog = 1, 2, 3
	again := func(r *record.Record, attempt uint32, at float64) {
		r.Processes = append(r.Processes, record.Process{Kind: record.Script, ID: "j", Attempt: attempt, Piece: 1, Cluster: "c", Nodes: "n3", Start: at, Begun: &at, End: new(at + 1)})
	}
	lose := func(r *record.Record) {
		p := &r.Processes[model]
		p.Done, p.Stopped, p.Outcome, p.Lost, r.Finals[0].State = false, nil, "", true, record.Cancelled
	}
	die := record.Fault{At: 12.5, For: 1, How: trace.Die, NodeDown: "n2", Nodes: "n2"}
	stopEarly := func(r *record.Record, outcome string) {
		r.Processes[service].Stopped, r.Processes[service].Outcome, r.Processes[model].Checkpoints[0].Stored = new(10.0), outcome, false
	}
	for name, c := range map[string]struct {
		broken string
		change func(*record.Record)
	}{
		"nothing":                     {"", func(*record.Record) {}},
		"two attempts at once":        {NoOverlap, func(r *record.Record) { lose(r); again(r, 2, 5) }},
		"two jobs on a node":          {NoOverlap, func(r *record.Record) { r.Processes[epilog].ID, r.Processes[epilog].Start = "other", 11 }},
		"an epilog beside the script": {FilesKept, func(r *record.Record) { r.Processes[epilog].Nodes, r.Processes[epilog].Start = "n3", 5 }},
		"an epilog after the prolog": {FilesKept, func(r *record.Record) {
			r.Processes[epilog].Nodes, r.Processes[epilog].Start, r.Processes[epilog].End = "n3", 1.2, new(1.5)
		}},
		"a service is stopped first": {ServicesLast, func(r *record.Record) { stopEarly(r, record.Requeued) }},
		"a service is lost first":    {"", func(r *record.Record) { stopEarly(r, record.NodeFailure) }},
		"work is left undone":        {TrueVerdicts, func(r *record.Record) { r.Processes[model].Done = false }},
		"done work times out":        {TrueVerdicts, func(r *record.Record) { r.Finals[0].State = record.Timeout }},
		"a lost script has failed":   {TrueVerdicts, func(r *record.Record) { lose(r); r.Finals[0].State = record.Failed }},
		"lost work runs again":       {"", func(r *record.Record) { lose(r); again(r, 2, 20) }},
		"so does one that must not":  {NoRerun, func(r *record.Record) { lose(r); again(r, 2, 20); r.Submits[0].NoRequeue = true }},
		"done work runs again":       {NoRerun, func(r *record.Record) { again(r, 2, 20) }},
		"a script restarts unasked":  {NoRerun, func(r *record.Record) { lose(r); again(r, 1, 13.5); r.Processes[epilog].ID = "other" }},
		"a machine takes its word":   {"", func(r *record.Record) { again(r, 2, 20); r.Faults = []record.Fault{die} }},
		"it has left a receipt": {NoRerun, func(r *record.Record) {
			again(r, 2, 20)
			r.Faults, r.Processes[model].Receipt = []record.Fault{die}, new(12.4)
		}},
	} {
		r := soundScripts()
		c.change(r)
		var broken []string
		for _, v := range Check(r).Scripts {
			if !v.OK() {
				broken = append(broken, v.Name)
			}
		}
		if !slices.Equal(broken, slices.DeleteFunc([]string{c.broken}, func(rule string) bool { return rule == "" })) {
			t.Errorf("%s: it breaks %q, want %q", name, broken, c.broken)
		}
	}
}
