package judge

import (
	"testing"

	"tutti/check/record"
)

// onlyIf tests an exception that the manual states. The rule passes what base forges, and fails it after any one of the changes.
func onlyIf(t *testing.T, r *rule, base func(*forge), changes map[string]func(*forge)) {
	t.Helper()
	f := honest()
	base(f)
	if failures := Judge(&f.Record).failures[r]; len(failures) > 0 {
		t.Errorf("the stated case fails: %v", failures)
	}
	for name, change := range changes {
		f := honest()
		base(f)
		change(f)
		if len(Judge(&f.Record).failures[r]) == 0 {
			t.Errorf("%s: it passes", name)
		}
	}
}

func noFault(f *forge) { f.Faults = nil }

func anotherMachine(f *forge) { f.Faults[0].Procs = []string{"a-agent-8"} }

func TestAMoveThatMeetsAnOutageMayGoBackToItsOldT(t *testing.T) {
	onlyIf(t, kept, func(f *forge) {
		f.fault(record.Kill, 94, 97, record.Replicas("a")...)
		f.end(flow).History = []record.Event{{At: 91, T: 200}, {At: 98}, {At: 98.7, T: 200}, {At: 107, T: 110}, {At: 110}}
	}, map[string]func(*forge){
		"no outage":          noFault,
		"one replica":        func(f *forge) { f.Faults[0].Procs = record.Replicas("a")[:1] },
		"a later T":          func(f *forge) { f.end(flow).History[0].T = 199 },
		"a late return":      func(f *forge) { f.end(flow).History[2].At = 106 },
		"that T is not kept": func(f *forge) { f.erase(flow, 0) },
	})
}

func TestAPromiseLapsesIfTheAttemptBeforeTurnsOutToHaveEnded(t *testing.T) {
	onlyIf(t, kept, func(f *forge) {
		f.fault(record.Pause, 116, 240, "a-agent-1")
		f.end(flow).History = []record.Event{{At: 91, T: 110}, {At: 110}, {At: 232}, {At: 233, T: 260}, {At: 240.5}}
	}, map[string]func(*forge){
		"no silence":          noFault,
		"another's silence":   anotherMachine,
		"it was heard before": func(f *forge) { f.Faults[0].To = 220 },
		"it is heard later":   func(f *forge) { f.Faults[0].To = 250 },
		"it waits on":         func(f *forge) { f.end(flow).State = record.Waiting },
		"a later promise":     func(f *forge) { f.end(flow).History[4].T = 270 },
	})
}
