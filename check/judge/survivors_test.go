package judge

import "tutti/check/record"

// survive makes the plain job one that has outlived a node.
func (f *forge) survive(onLoss string) *record.Seen {
	f.ask("plain").Pieces[0].OnNodeLoss = onLoss
	f.end(plain).History = []record.Event{{At: 100, Text: "started on a01"}, {Text: "lost a02"}, {Text: "replaced a02 with a03"}}
	return f.end(plain)
}

var survivorForgeries = []forgery{
	{outlives, func(f *forge) { f.survive(record.Replace).Attempts = 2 }},
	{outlives, func(f *forge) { f.survive(record.Replace).State = record.Failed }},
	{toldLoss, func(f *forge) { f.survive(record.Replace).History = nil }},
	{toldLoss, func(f *forge) { f.survive(record.Continue) }},
	{reallyRuns, func(f *forge) { f.survive(record.Replace); f.see(90, plain, record.Running) }},
	{reallyQueued, func(f *forge) { f.survive(record.Replace).Ended = 120; f.see(110, plain, record.Pending) }},
	{notEarly, func(f *forge) { f.survive(record.Replace).Ended = 120; f.see(110, plain, record.Completed) }},
	// The history repeats each of these wrong answers.
	{reallyRuns, func(f *forge) { f.survive(record.Replace).Ended = 130; f.see(125, plain, record.Running) }},
	{reallyRuns, func(f *forge) { f.survive(record.Replace).History[0].At = 82; f.see(85, plain, record.Running) }},
	{reallyQueued, func(f *forge) { f.survive(record.Replace).History[0].At = 102; f.see(101, plain, record.Pending) }},
	{notEarly, func(f *forge) { f.survive(record.Replace).Ended = 100.5; f.see(101, plain, record.Completed) }},
	{toldLoss, func(f *forge) {
		f.ask("plain").Preemptible, f.ask("flow").Urgent = true, true
		f.survive(record.Replace).History[2] = record.Event{At: 101, Text: "requeued: it was preempted"}
		f.fault(record.Die, 90, 97, "a-agent-7")
	}},
	{outlives, func(f *forge) {
		end := f.survive(record.Replace)
		f.ask("plain").Preemptible, end.Attempts, end.History = true, 2, append(end.History, record.Event{At: 101, Text: "requeued: it was preempted"})
	}},
}
