package judge

import "testing"

// preempt has "next" told to stop at 105 for "flow", with a grace of 1 s, and run again.
func (f *forge) preempt() {
	f.ask("flow").Urgent, f.ask("next").Preemptible, f.ask("next").Grace = true, true, 1
	f.ask("next").Pieces[0].Act.Seconds = 50
	f.note(next).Term, f.note(next).Exit, f.end(next).Attempts = 105, nil, 2
	f.run(next, 2, 130, "a01")
}

var urgentForgeries = []forgery{
	{forCause, func(f *forge) { f.preempt(); f.ask("flow").Urgent = false }},
	{forCause, func(f *forge) { f.preempt(); f.end(flow).History[0].At = 106 }},
	{wholeGrace, func(f *forge) { f.preempt(); f.ask("next").Grace = 7 }},
	{startsSoon, (*forge).preempt},
	{comesBack, func(f *forge) { f.preempt(); f.Notes = f.Notes[:len(f.Notes)-1] }},
	{requeueOnly, func(f *forge) { f.preempt(); f.ask("next").Preemptible = false }},
}

func TestAJobThatAgreedMayBePreempted(t *testing.T) {
	for _, r := range []*rule{forCause, wholeGrace, comesBack, requeueOnly} {
		onlyIf(t, r, (*forge).preempt, nil)
	}
}

func TestAnUrgentJobWaitsOnlyForThoseThatCannotBePreempted(t *testing.T) {
	onlyIf(t, startsSoon, func(f *forge) {
		f.preempt()
		f.ask("plain").Pieces[0].GPUs, f.ask("plain").Pieces[0].Nodes, f.note(plain).Launch = 1, 12, 81
	}, map[string]func(*forge){
		"it leaves room":    func(f *forge) { f.ask("plain").Pieces[0].Nodes-- },
		"it started later":  func(f *forge) { f.note(plain).Launch = 83 },
		"it is preemptible": func(f *forge) { f.ask("plain").Preemptible = true },
	})
}
