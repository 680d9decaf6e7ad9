package judge

import (
	"testing"

	"tutti/check/record"
)

// serve makes the workflow's first piece a service that is stopped at 112, and its second one that waited for it.
func (f *forge) serve() (service, model *record.Note) {
	pieces := f.ask("flow").Pieces
	pieces[0].Service, pieces[0].ReadyAfter, pieces[1].Waits = true, 1, true
	service, model = &f.Notes[2], &f.Notes[3]
	service.Exit, service.Term, model.Start = nil, 112, 111
	return service, model
}

func TestAWaitingScriptBeginsLateOnlyAfterAFaultInItsWay(t *testing.T) {
	onlyIf(t, beginsOnCue, func(f *forge) {
		service, model := f.serve()
		model.Start, model.Last, service.Term, service.Last = 125, 127, 127, 127
		f.fault(record.Pause, 110.5, 124, "b-agent-1")
	}, map[string]func(*forge){
		"no fault":         noFault,
		"another machine":  func(f *forge) { f.Faults[0].Procs = []string{"c-agent-1"} },
		"it was long over": func(f *forge) { f.Faults[0].To = 114 },
		"it came too late": func(f *forge) { f.Faults[0].From = 117 },
		"one replica":      func(f *forge) { f.Faults[0].Procs = record.Replicas("b")[:1] },
	})
}

func TestAScriptThatNeverBeganCountsAsStartedOnlyIfItWasEndedAsItWaited(t *testing.T) {
	for _, r := range []*rule{beginsOnCue, kept} {
		onlyIf(t, r, func(f *forge) {
			f.serve()
			f.erase(flow, 1)
			f.call(record.Cancel, 111.5, "flow")
		}, map[string]func(*forge){
			"no cancel":     func(f *forge) { f.Calls = f.Calls[:len(f.Calls)-1] },
			"a late cancel": func(f *forge) { f.Calls[len(f.Calls)-1].Sent, f.Calls[len(f.Calls)-1].Back = 117, 117.01 },
		})
		onlyIf(t, r, func(f *forge) {
			f.serve()
			f.erase(flow, 1)
			f.fault(record.Power, 110.5, 130, "b-agent-1")
		}, map[string]func(*forge){
			"no fault":        noFault,
			"another cluster": func(f *forge) { f.Faults[0].Procs = []string{"c-agent-1"} },
		})
	}
}
