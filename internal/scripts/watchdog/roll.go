package watchdog

import (
	"tutti/internal/contract/wire"
	"tutti/internal/scripts/step"
)

// A script may exit with any code for the loss of a node, and a node that dies later can never say that it
// was there to the end. So the other nodes are asked as the script exits, which needs no agent and no
// scheduler. The exit is told only with their answers, since they are stopped as soon as it is known.

// callRoll follows a script's exit.
func (w *watchdog) callRoll() {
	if len(w.order.Setting.GetCpus()) <= len(w.order.Nodes) && !w.order.Task.Script.GetHetjob() {
		return
	}
	w.calling = true
	go func() {
		whole, pieces := step.CallRoll(w.order, findRoster(w.folder, w.memory))
		w.events <- func() { w.state.Whole, w.state.WholePieces, w.calling = whole, pieces, false }
	}()
}

// callRollFor does the same for a watchdog from format 4 or earlier, which does not date an exit either.
func (w *handle) callRollFor(end *wire.ShareState) {
	exited := end.Outcome == wire.Outcome_OUTCOME_COMPLETED || end.Outcome == wire.Outcome_OUTCOME_FAILED
	if !exited || !end.Ran || end.Stopped != 0 || standsBy(w.spec.Order) {
		return
	}
	roster := &wire.Roster{}
	if w.folder.read(rosterFile, roster) != nil {
		roster = nil
	}
	end.Whole, end.WholePieces = step.CallRoll(w.spec.Order, roster)
}
