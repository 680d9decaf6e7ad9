package judge

import (
	"testing"

	"tutti/check/record"
)

// extend gives the workflow 2 s where it had asked for 1.
func (f *forge) extend() *record.Call {
	f.ask("flow").Limit = 1
	call := f.call(record.Extend, 110.2, "flow")
	call.ID, call.Limit = flow, 2
	return call
}

// dismiss cancels the workflow's second piece, and has the first run on for 40 s.
func (f *forge) dismiss() {
	f.call(record.Dismiss, 111.9, "flow")
	f.ask("flow").Pieces[0].Act.Seconds = 40
	f.Notes[2].Last, f.Notes[3].Term, f.Notes[3].Exit = 150, 112, nil
}

var amendmentForgeries = []forgery{
	{allOrNone, func(f *forge) { f.extend(); f.Notes[3].Term = 111 }},
	{allOrNone, func(f *forge) { f.extend().Outcome = record.Refused }},
	{noRefusal, func(f *forge) { f.refuse(record.Extend, 111, "flow"); f.Calls[len(f.Calls)-1].ID = flow }},
	{pieceGoes, func(f *forge) { f.dismiss(); f.Notes[3].Last = 142 }},
	{restStays, func(f *forge) { f.dismiss(); f.Notes[2].Exit = nil }},
	{restStays, func(f *forge) { f.dismiss(); f.end(flow).State = record.Cancelled }},
	{keptOff, func(f *forge) { f.ask("plain").Pieces[0].Exclude = []string{"a01"} }},
}

func TestOnlyAGrantedExtensionLengthensALimit(t *testing.T) {
	onlyIf(t, allOrNone, func(f *forge) { f.extend() }, nil)
}

func TestAWorkflowOutlastsOnlyAPieceThatWasCancelled(t *testing.T) {
	for _, r := range []*rule{partners, trueEnd} {
		onlyIf(t, r, (*forge).dismiss, map[string]func(*forge){
			"it was refused":      func(f *forge) { f.Calls[len(f.Calls)-1].Outcome = record.Refused },
			"it was dead by then": func(f *forge) { f.Notes[3].Last = 111 },
			"it failed":           func(f *forge) { f.Notes[3].Exit = new(3) },
		})
	}
}

func TestAnExtensionIsRefusedOnlyForAWindowThatItMeets(t *testing.T) {
	onlyIf(t, noRefusal, func(f *forge) {
		f.refuse(record.Extend, 101, "plain")
		call := f.lastCall()
		call.ID, call.Limit, call.Error = plain, 90, "it would run into a maintenance window"
		f.upkeep(record.Book, 95, 180)
	}, map[string]func(*forge){
		"it is on other nodes": func(f *forge) { f.lastCall().Nodes = []string{"a02"} },
		"it was refused":       func(f *forge) { f.lastCall().Outcome, f.lastCall().Code = record.Refused, record.Expired },
		"it begins later":      func(f *forge) { f.lastCall().From = 196 },
		"it was added later":   func(f *forge) { f.lastCall().Sent = 102 },
	})
}
