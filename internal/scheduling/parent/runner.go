package parent

import (
	"tutti/api/tuttiv1"
	"tutti/internal/contract/rows"
)

// A runner takes an attempt from its go to its end, and then finishes the workflow or begins the next attempt.
// It chooses no start.
type runner struct {
	*registry
	starts starts

	beats beats
	// dying has the finished workflows that may still be running somewhere.
	dying map[uint64]*rows.ParentDying
	// behindLast has the live ones of which an earlier attempt lingers.
	behindLast map[uint64]bool
}

// starts is what the end of an attempt, or of a workflow, asks of the negotiator.
type starts interface {
	dropRound(w *workflow)
	dropFallback(w *workflow)
	take(w *workflow, chosen []*tuttiv1.Piece)
}
