package parent

import (
	"slices"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scheduling/lobby"
)

// requeue begins the next attempt, once all of one that was lost has ended.
func (r *runner) requeue(w *workflow, v verdict) {
	var until core.Time
	if r.task(w, 0).Script.GetHetjob() {
		until = r.beginStandby(w)
	}
	runs := w.runs()
	if w.outdated() && (jobspec.Decide(w.spec.NoRequeue, r.attemptOf(w, r.asLoss(w))).Exited != 0 || r.exitedAtDown(w)) {
		r.lobby.HearOldStart(w.id, w.row.Attempt, "its work from before the restore had exited with 0, though not all of it ended soundly", true)
	}
	r.lobby.Forfeit(w.id, w.spec, runs...)
	piece := slices.IndexFunc(runs, jobspec.CostsTry)
	if piece >= 0 && !jobspec.CostsTry(v.run) {
		v = verdictOn(piece, runs[piece], true) // Its partner only said so sooner.
	}
	why := w.describe(v)
	if w.recalled() {
		why = lobby.WhyRecalled(w.row.Ticket)
	}
	if r.observer != nil && w.row.State == tuttiv1.State_STATE_PROMISED {
		r.observer.GaveUp() // It never started on every cluster.
	}
	r.note(w, 0, "requeued: %s", why)
	r.publish(w, &tuttiv1.JobEvent{Event: jobspec.EventRequeued, Reason: why})
	jobspec.DateRequeue(w.row.History, runs...)
	event := w.row.History[len(w.row.History)-1]
	if w.menu != nil {
		event.Where = w.summary.Where
	}
	for i, run := range runs {
		event.NodeSeconds[i] -= jobspec.Excess(w.spec.Pieces[i].Nodes, run, until)
	}
	r.leaveAttempt(w, wire.Outcome_OUTCOME_KILLED_ALONE, until)
	r.noteLoss(w, until)
	w.waive(until)
	r.lobby.Ran(w.row.Ticket, w.forLobby().Started)
	r.restart(w, why)
	if r.fencedLoss(w.id) != nil {
		r.followFence(w)
	}
	r.lobby.Requeued(w.id)
	if r.followVerdict(w) == jobspec.RunsAgain && piece >= 0 {
		r.lobby.LostTry(w.id, why, jobspec.RanFor(runs[piece]))
	}
	r.dropHeardLosses(w.id)
}

// Recall implements lobby.Host.
func (p host) Recall(id uint64) { p.wake(p.live[id]) }

func (w *workflow) recalled() bool { return lobby.Recalled(w.row.Ticket, w.row.Attempt) }

func (w *workflow) outdated() bool { return lobby.Outdated(w.row.Ticket, w.row.Attempt) }

// hasWorkLeft reports whether a piece is known to be neither over nor waiting only for the others to end it.
func (r *runner) hasWorkLeft(w *workflow, runs []*wire.RunStatus) bool {
	return !r.scriptCompleted(w, runs) && slices.ContainsFunc(runs, func(run *wire.RunStatus) bool {
		return run != nil && run.Outcome == wire.Outcome_OUTCOME_UNSPECIFIED && !w.spec.Pieces[run.Piece].Service
	})
}

// stopToRequeue begins to end an attempt in which no piece is at fault.
func (r *runner) stopToRequeue(w *workflow) {
	w.row.Stage = rows.ParentProgress_STAGE_STOPPING
	w.row.Culprit = &rows.ParentProgress_Culprit{Piece: -1, State: tuttiv1.State_STATE_PENDING}
	why := "it began before a restore"
	if w.recalled() {
		why = lobby.WhyRecalled(w.row.Ticket)
	}
	r.announce(w, w.row.State, core.Time(w.row.ShownStart), "stopping, to be requeued: "+why)
	r.stepStopping(w)
}

// exitedAtDown reports whether all of an attempt's work exited with 0, and some as its site was being stopped.
func (r *runner) exitedAtDown(w *workflow) bool {
	results := r.resultsOf(w, w.runs())
	return slices.ContainsFunc(results, (*wire.RunStatus).GetZeroAtDown) &&
		every(results, func(run *wire.RunStatus) bool { return run.GetZeroAtDown() || jobspec.ExitedWithZero(run) })
}
