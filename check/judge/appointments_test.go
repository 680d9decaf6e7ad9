package judge

import (
	"testing"

	"tutti/check/record"
)

func (f *forge) lastCall() *record.Call { return &f.Calls[len(f.Calls)-1] }

func TestAKeyAddsTwoSecondsOnlyWhileASchedulerIsSilent(t *testing.T) {
	onlyIf(t, prompt, func(f *forge) {
		f.fault(record.Pause, 199, 210, record.Replicas("c")...)
		f.call(record.Clash, 200, "plain").Back = 202.1
	}, map[string]func(*forge){
		"it kept its majority": func(f *forge) { f.Faults[0].Procs = f.Faults[0].Procs[:1] },
		"it waited on":         func(f *forge) { f.lastCall().Back = 204.1 },
		"it had just waited":   func(f *forge) { f.call(record.Clash, 203, "plain").Back = 205.1 },
		"it had no key":        func(f *forge) { f.lastCall().Op = record.Details },
	})
}

func TestTheAdminsClientLearnsOfASilenceByItself(t *testing.T) {
	onlyIf(t, prompt, func(f *forge) {
		f.fault(record.Pause, 199, 210, record.Replicas("c")...)
		f.call(record.Clash, 200, "plain").Back = 202.1
		second := f.call(record.Clash, 203, "plain")
		second.Back, second.Admin = 205.1, true
	}, map[string]func(*forge){
		"both calls were its own": func(f *forge) { f.Calls[len(f.Calls)-2].Admin = true },
	})
}

func TestAReportWaitsOnlyBehindSixteenOfItsUsersOwn(t *testing.T) {
	onlyIf(t, prompt, func(f *forge) {
		f.fault(record.Pause, 199, 205, record.Replicas("b")...)
		for range reportsAtOnce {
			call := f.call(record.Plan, 200, "plan")
			call.Ask, call.Back = f.ask("flow"), 205
		}
		f.call(record.Details, 201, "plain").Back = 206
	}, map[string]func(*forge){
		"a place was free":      func(f *forge) { f.Calls[len(f.Calls)-2].Back = 200.5 },
		"it was another user's": func(f *forge) { f.lastCall().User = "ann" },
		"it was no report":      func(f *forge) { f.lastCall().Op = record.Status },
		"it waited on":          func(f *forge) { f.lastCall().Back = 207.1 },
	})
}

func TestOnlyADeclarationOfDeathAwaitsReceipts(t *testing.T) {
	onlyIf(t, prompt, func(f *forge) {
		call := f.call(record.Declare, 200, "")
		call.Nodes, call.Back = []string{"a01"}, 203.1
	}, map[string]func(*forge){
		"it waited on":    func(f *forge) { f.lastCall().Back = 205.1 },
		"it was a resume": func(f *forge) { f.lastCall().Op = record.Resume },
	})
}
