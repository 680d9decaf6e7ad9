package judge

import (
	"testing"

	"tutti/check/record"
)

// shortage has the workflow miss T = 110, for which it was promised seven of a's GPU nodes at 91. Six of the twelve fall silent at 90.
func shortage() *forge {
	f := honest()
	f.missStart()
	f.ask("flow").Pieces[0].Nodes, f.ask("flow").Pieces[0].GPUs = 7, 1
	f.fault(record.Pause, 90, 118, "a-agent-7")
	return f
}

func TestSilentNodesCoverALostStartOnlyIfTooFewAreLeftAndNobodyCouldKnow(t *testing.T) {
	for name, test := range map[string]struct {
		excused bool
		alter   func(*forge)
	}{
		"one node is lacking":        {true, func(*forge) {}},
		"promised just in time":      {true, func(f *forge) { f.end(flow).History[0].At = 91.9 }},
		"promised when it was known": {false, func(f *forge) { f.end(flow).History[0].At = 92.1 }},
		"moved there when it was known": {false, func(f *forge) {
			f.end(flow).History = []record.Event{{At: 85, T: 130}, {At: 108, T: 110}, {At: 114}, {At: 115, T: 140}, {At: 140}}
		}},
		"six nodes are enough":  {false, func(f *forge) { f.ask("flow").Pieces[0].Nodes = 6 }},
		"any node will do":      {false, func(f *forge) { f.ask("flow").Pieces[0].GPUs = 0 }},
		"the agent is in touch": {false, noFault},
		"the agent was back":    {false, func(f *forge) { f.Faults[0].To = 109 }},
		"the agent was only slow at first": {false, func(f *forge) {
			f.Faults[0].From = 92
			f.fault(record.Slow, 90, 92, "a-agent-7")
		}},
		"a silent script keeps the others past its limit": {false, func(f *forge) {
			f.fault(record.Pause, 90, 118, "a-agent-1")
			f.ask("flow").Pieces[0].Nodes, f.ask("plain").Limit = 2, 8
			script := f.note(plain)
			script.Launch, script.Start, script.Last, script.Nodes = 89, 89, 91, record.Expand("a[01,43-47]")
		}},
		"the shortage is on another cluster": {false, func(f *forge) {
			f.ask("flow").Pieces[0].GPUs, f.ask("flow").Pieces[1].GPUs = 0, 1
		}},
	} {
		f := shortage()
		test.alter(f)
		if excused := len(Judge(&f.Record).failures[kept]) == 0; excused != test.excused {
			t.Errorf("%s: excused is %v", name, excused)
		}
	}
}
