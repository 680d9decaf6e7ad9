package parent

import (
	"cmp"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
)

// clearBy is that of the holds for a start.
func (pl *poll) clearBy(start core.Time) (latest int64) {
	var soonest core.Time
	for _, b := range pl.bids {
		if b.quote.ClearBy != 0 {
			latest, soonest = max(latest, b.quote.ClearBy), max(soonest, b.estimate())
		}
	}
	if start > soonest.Add(core.StartWindow) {
		return 0
	}
	return latest
}

// orderEviction lets the parts of a promised workflow stop their victims, once all have saved their commits and are in touch.
func (n *negotiator) orderEviction(w *workflow) {
	committed := func(pt *part) bool { return pt.link.open && pt.report.GetRevision() == w.row.Revision }
	for _, pt := range w.parts {
		if pt.wire.Evicts && pt.evictsFor != w.row.Revision && w.every(committed) {
			pt.evictsFor = w.row.Revision
			order := &wire.Commit{Job: w.id, Attempt: w.row.Attempt, Revision: w.row.Revision, Evict: true, AfterEpilogs: n.epilogsMayRun(w.id)}
			n.send(pt.link, &wire.ToChild{Body: &wire.ToChild_Commit{Commit: order}})
		}
	}
}

// partnersOutcome returns the outcome with which a culprit's partners are stopped.
func partnersOutcome(c *rows.ParentProgress_Culprit) wire.Outcome {
	if c.State == tuttiv1.State_STATE_PENDING && c.Piece >= 0 {
		return wire.Outcome_OUTCOME_PREEMPTED
	}
	return outcomeFor(c.State)
}

// payer returns whom a preempted attempt was stopped for. That is nil if it was at another site.
func (w *workflow) payer() (payer *wire.Payer) {
	for _, pt := range w.parts {
		payer = cmp.Or(payer, pt.report.GetPayer())
	}
	return payer
}

// preemptedPiece returns one that has completed, and whose nodes are wanted for an urgent job while they wait to run their epilogs, or -1.
func (w *workflow) preemptedPiece() int {
	for _, pt := range w.parts {
		if pt.ended() && pt.report.Payer != nil {
			return pt.pieces[0]
		}
	}
	return -1
}
