package judge

import (
	"testing"

	"tutti/check/record"
)

// shortage has the workflow miss T = 110, for which it was promised two of a's GPU nodes at 91. Six of the twelve fall silent at 90.
// So does the script of "plain", which has five of the others, and a limit that ends at 97.
func shortage() *forge {
	f := honest()
	f.missStart()
	f.ask("flow").Pieces[0].Nodes, f.ask("flow").Pieces[0].GPUs = 2, 1
	f.fault(record.Pause, 90, 118, "a-agent-7")
	f.fault(record.Pause, 90, 118, "a-agent-1")
	f.ask("plain").Limit = 8
	script := f.note(plain)
	script.Launch, script.Start, script.Last, script.Nodes = 89, 89, 91, record.Expand("a[01,43-47]")
	return f
}

func TestKeptNodesCoverALostStartOnlyIfTooFewAreLeftAndNobodyCouldKnow(t *testing.T) {
	for name, test := range map[string]struct {
		excused bool
		alter   func(*forge)
	}{
		"one node is left":                 {true, func(*forge) {}},
		"promised just in time":            {true, func(f *forge) { f.end(flow).History[0].At = 91.9 }},
		"only the script's silence is new": {true, func(f *forge) { f.Faults[0].From = 50 }},
		"only the GPU agent's is new":      {true, func(f *forge) { f.Faults[1].From = 85 }},
		"the keeping just reaches T":       {true, func(f *forge) { f.Faults[1].From = 78.1 }},
		"promised when both were known":    {false, func(f *forge) { f.end(flow).History[0].At = 92.1 }},
		"moved there when both were known": {false, func(f *forge) {
			f.end(flow).History = []record.Event{{At: 85, T: 130}, {At: 108, T: 110}, {At: 114}, {At: 115, T: 140}, {At: 140}}
		}},
		"two nodes are left":             {false, func(f *forge) { f.note(plain).Nodes = record.Expand("a[01,43-46]") }},
		"one node is enough":             {false, func(f *forge) { f.ask("flow").Pieces[0].Nodes = 1 }},
		"any node will do":               {false, func(f *forge) { f.ask("flow").Pieces[0].GPUs = 0 }},
		"the GPU agent is in touch":      {false, func(f *forge) { f.Faults = f.Faults[1:] }},
		"the script's agent is in touch": {false, func(f *forge) { f.Faults = f.Faults[:1] }},
		"the script's agent was back":    {false, func(f *forge) { f.Faults[1].To = 109 }},
		"the script's agent was only slow at its end": {false, func(f *forge) {
			f.Faults[1].From = 92
			f.fault(record.Slow, 90, 92, "a-agent-1")
		}},
		"the script had ended":         {false, func(f *forge) { f.note(plain).Last = 89.8 }},
		"the keeping ended before T":   {false, func(f *forge) { f.Faults[1].From = 77.9 }},
		"another job has had a node":   {false, func(f *forge) { f.note(next).Nodes = []string{"a47"} }},
		"they were busy past T anyway": {false, func(f *forge) { f.Faults[0].From, f.ask("plain").Limit = 50, 60 }},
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
