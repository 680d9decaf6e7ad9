package judge

import (
	"testing"

	"tutti/check/record"
)

// withChores gives the workflow's piece on b01 a prolog, a prepare command and an epilog, and returns them.
func (f *forge) withChores() []record.Chore {
	f.Programs, f.ask("flow").Pieces[1].Prepare = "/programs", &record.Act{Seconds: 1}
	for i, kind := range []string{record.Prolog, record.Stage, record.Epilog} {
		start := []float64{104, 106, 112.1}[i]
		f.Chores = append(f.Chores, record.Chore{Kind: kind, Node: "b01", Job: flow, Piece: 1, Start: start, Last: start + 1, Exit: new(0)})
	}
	return f.Chores
}

func (f *forge) sick(from, to float64) {
	f.Sicknesses = append(f.Sicknesses, record.Sickness{Node: "b01", How: record.Epilog, From: from, To: to})
}

var choreForgeries = []forgery{
	{afterProlog, func(f *forge) { f.Chores = f.withChores()[1:] }},
	{afterProlog, func(f *forge) { f.withChores()[0].Exit = new(1) }},
	{afterProlog, func(f *forge) { f.withChores()[0].Job = plain }},
	{afterProlog, func(f *forge) { f.withChores()[0].Last = 110.1 }},
	{afterEpilog, func(f *forge) { f.Chores = f.withChores()[:2] }},
	{afterEpilog, func(f *forge) {
		later := f.withChores()
		f.Chores = append(f.Chores, record.Chore{Kind: record.Prolog, Node: "b01", Job: next, Start: 113, Last: 114}, later[2])
		f.Chores[4].Job, f.Chores[4].Start, f.Chores[4].Last = next, 115, 116
	}},
	{afterEpilog, func(f *forge) {
		again := f.withChores()[0]
		again.Start, again.Last = again.Start-3, again.Start-2
		f.Chores = append([]record.Chore{again}, f.Chores...)
	}},
	{afterScript, func(f *forge) { f.withChores()[2].Start = 111.9 }},
	{choreLimit, func(f *forge) { f.withChores()[0].Start = 96 }},
	{sickIsOut, func(f *forge) { f.withChores(); f.sick(97, 120) }},
	{inService, func(f *forge) {
		f.withChores()
		f.sick(200, 210)
		f.call(record.Nodes, 230, "").Drained = []string{"b01"}
	}},
	{afterStageIn, func(f *forge) { f.withChores()[1].Exit = nil }},
	{afterStageIn, func(f *forge) { f.withChores()[1].Last = 110.1 }},
	{stageFails, func(f *forge) { f.withChores(); f.ask("flow").Pieces[1].Prepare.Exit = 7 }},
}

func TestHonestChoresBreakNoRule(t *testing.T) {
	f := honest()
	f.withChores()
	f.sick(99, 120)
	listing := f.call(record.Nodes, 125, "")
	listing.Nodes, listing.Drained = record.NodesOf("a"), []string{"b01"}
	for r, failures := range Judge(&f.Record).failures {
		t.Errorf("%s: %v", r.text, failures)
	}
}

func TestAStageInGoesUnchargedOnlyForAFaultOnItsOwnCluster(t *testing.T) {
	onlyIf(t, notUnder, func(f *forge) {
		f.withChores()[1].Last = 109
		f.fault(record.Kill, 107, 108, "b-replica-1")
	}, map[string]func(*forge){
		"no fault":        noFault,
		"another cluster": func(f *forge) { f.Faults[0].Procs = []string{"c-replica-1"} },
	})
}
