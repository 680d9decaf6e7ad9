package watchdog

import (
	"sync"

	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scripts/jobenv"
	"tutti/internal/scripts/step"
)

// A script may exit with any code for the loss of a node, and a node that dies later can never say that it
// was there to the end. So the other nodes are asked as the script exits, which needs no agent and no
// scheduler. They are stopped as soon as the exit is told, so until they answer it is only saved and foretold.

// hasOtherShares reports whether a script has nodes on other agents, or in other het groups.
func hasOtherShares(order *wire.StartShare) bool {
	if jobenv.StagesIn(order) {
		return false
	}
	return len(order.Setting.GetCpus()) > len(order.Nodes) || order.Task.Script.GetHetjob()
}

// callRoll follows a script's exit.
func (w *watchdog) callRoll() {
	failed := w.verdict == wire.Outcome_OUTCOME_FAILED
	mayBeCutOff := failed && len(nearPieces(w.order))+len(farPieces(w.order)) > 0
	if !hasOtherShares(w.order) && !mayBeCutOff {
		return
	}
	w.report.Calling = true
	go func() {
		var roll step.Roll
		var call sync.WaitGroup
		if hasOtherShares(w.order) {
			call.Go(func() { roll = step.CallRoll(w.order, findRoster(w.folder, w.memory), failed) })
		}
		var cutFrom []int32
		if mayBeCutOff {
			cutFrom = w.cutFrom()
		}
		call.Wait()
		w.events <- func() {
			roll.AddTo(w.state)
			w.state.CutFrom, w.state.Unreached = cutFrom, w.state.Unreached || failed && w.routes.nodes.Cut()
			w.report.Calling, w.announced = false, false
		}
	}()
}

// foretell turns the exit in a state into one that stops nothing.
func foretell(state *wire.ShareState) {
	state.Exit = &wire.End{Outcome: state.Outcome, At: state.Stopped, ExitCode: state.ExitCode}
	state.Outcome, state.Stopped = wire.Outcome_OUTCOME_UNSPECIFIED, 0
}

// callRollFor calls it for a watchdog that died in the call.
func (w *handle) callRollFor(report *rows.WatchdogReport) {
	if !report.Calling {
		return
	}
	roster := &wire.Roster{}
	if w.folder.read(rosterFile, roster) != nil {
		roster = nil
	}
	step.CallRoll(w.spec.Order, roster, report.State.Outcome == wire.Outcome_OUTCOME_FAILED).AddTo(report.State)
	report.Calling = false
}
