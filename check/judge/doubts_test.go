package judge

import (
	"testing"

	"tutti/check/record"
)

func TestAWorkflowRunsOnIfAMachineFallsSilentAfterItsPieceHasCompleted(t *testing.T) {
	onlyIf(t, notGuessed, func(f *forge) {
		f.Notes[3].Last = 130
		f.fault(record.Freeze, 112.1, 125, "a-agent-1")
		f.see(120, flow, record.Running)
	}, map[string]func(*forge){
		"it had not exited": func(f *forge) { f.Notes[2].Exit = nil },
		"it had failed":     func(f *forge) { f.Notes[2].Exit = new(3) },
		"it exited later":   func(f *forge) { f.Notes[2].Last = 112.11 },
	})
}

func TestAFailureOnSlurmMayBeUnknownWhileItsControllerIsAway(t *testing.T) {
	onlyIf(t, realDoubt, func(f *forge) {
		f.Mixed, f.ask("flow").Pieces[1].Cluster, f.Notes[3].Nodes = true, record.Bridged, []string{"s01"}
		f.Notes[3].Exit = new(4)
		f.fault(record.Kill, 111, 120, record.Controller)
		f.see(117, flow, record.Unsure)
	}, map[string]func(*forge){
		"no fault":             noFault,
		"it ended before that": func(f *forge) { f.Faults[0].From = 113 },
		"it was stopped":       func(f *forge) { f.Notes[3].Exit = nil },
		"it is still running":  func(f *forge) { f.Notes[3].Last = 119 },
	})
}
