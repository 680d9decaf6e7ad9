package watchdog

import (
	"sync"

	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/watch"
	"tutti/internal/scripts/step"
)

// CallRoll implements watch.Peers.
func (w *watchdog) CallRoll(failed bool, done func(answer *wire.ShareState)) bool {
	mayBeCutOff := failed && len(nearPieces(w.order))+len(farPieces(w.order)) > 0
	if !watch.HasOtherShares(w.order) && !mayBeCutOff {
		return false
	}
	go func() {
		var roll step.Roll
		var call sync.WaitGroup
		if watch.HasOtherShares(w.order) {
			call.Go(func() { roll = step.CallRoll(w.order, findRoster(w.folder, w.memory), failed) })
		}
		answer := &wire.ShareState{}
		if mayBeCutOff {
			answer.CutFrom = w.cutFrom()
		}
		call.Wait()
		w.events <- func() {
			roll.AddTo(answer)
			answer.Unreached = answer.Unreached || failed && w.routes.nodes.Cut()
			done(answer)
		}
	}()
	return true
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
