package parent

import (
	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
)

// A parent that is restored alone has clusters that are ahead of its backup or, if they have been restored too, behind it.

// ranAtTheBackup reports whether w's attempt was running in the backup from which the parent has been restored alone.
func (g *registry) ranAtTheBackup(w *workflow) bool {
	return g.counter.RestoredAlone && w.row.State == tuttiv1.State_STATE_RUNNING && w.row.ShownStart < g.counter.BackedUp
}

// runUpToTheBackup stands for a piece of such an attempt that its cluster has forgotten, as it does once a parent has heard the end.
func (g *registry) runUpToTheBackup(w *workflow, l *link, piece int) *wire.RunStatus {
	run := &wire.RunStatus{
		Piece: int32(piece), Started: w.row.ShownStart, Ended: g.counter.BackedUp,
		Outcome: wire.Outcome_OUTCOME_NODE_FAILURE, Untold: true, Basis: wire.Basis_BASIS_TWO_READINGS, Detail: "it ended after the backup that was restored",
	}
	if portion := l.cluster.Portion(w.spec.Pieces[piece]); portion != 1 {
		run.Portion = portion
	}
	return run
}

// isBehindTheBackup reports whether a cluster tells of a piece as running past the parent's backup, which has its end for good.
func (g *registry) isBehindTheBackup(job uint64, had *tuttiv1.PieceRun, told *wire.RunStatus) bool {
	return g.counter.RestoredAlone && had.Ended != 0 && int64(core.TimeOf(had.Ended)) < g.counter.BackedUp && told.Ended > g.counter.BackedUp &&
		!g.env.Get(core.NumberKey(lateWordTable, job), &rows.LateWord{})
}
