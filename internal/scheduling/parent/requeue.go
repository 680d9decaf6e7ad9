package parent

import (
	"slices"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// requeue begins the next attempt, once all of one that was lost has ended.
func (p *Parent) requeue(w *workflow, v verdict) {
	var until core.Time
	if p.task(w, 0).Script.GetHetjob() {
		until = p.beginStandby(w)
	}
	runs := w.runs()
	piece := slices.IndexFunc(runs, jobspec.CostsTry)
	if piece >= 0 && !jobspec.CostsTry(v.run) {
		v = verdictOn(piece, runs[piece], true) // Its partner only said so sooner.
	}
	why := w.describe(v)
	p.note(w, 0, "requeued: %s", why)
	jobspec.DateRequeue(w.row.History, runs...)
	event := w.row.History[len(w.row.History)-1]
	if w.menu != nil {
		event.Where = w.summary.Where
	}
	for _, run := range runs {
		event.Nodes = append(event.Nodes, run.GetNodes())
	}
	p.leaveAttempt(w, wire.Outcome_OUTCOME_KILLED_ALONE, until)
	p.noteLoss(w, until)
	w.waive(until)
	p.lobby.Ran(w.row.Ticket, w.forLobby().Started)
	p.restart(w, why)
	if p.fencedLoss(w.id) != nil {
		p.followFence(w)
	}
	p.lobby.Requeued(w.id)
	if p.followVerdict(w) == jobspec.RunsAgain && piece >= 0 {
		p.lobby.LostTry(w.id, why, jobspec.RanFor(runs[piece]))
	}
	p.dropHeardLosses(w.id)
}
