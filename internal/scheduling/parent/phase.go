package parent

import "tutti/internal/contract/rows"

// A phase is how far this leader has come in agreeing a start for a workflow, or a move
// of one. It is not saved: the row's stage has what was decided, and a new leader is idle.
//
//	fresh → filing ─┐
//	idle → due → quoting → holding → saving → confirming → idle
//
// Nudges take a workflow from idle straight to quoting. A round that ends undecided goes
// back to idle or due, and a move goes from holding to idle.
type phase uint8

const (
	// idle waits for every part to nudge.
	idle phase = iota
	// due begins a round as soon as its pause, its links and the pacer allow.
	due
	// fresh is due, for a submission that no child has heard of and that may not be saved yet.
	fresh
	// filing has asked for quotes, and waits for the submission to be saved.
	filing
	// quoting waits for the round's quotes.
	quoting
	// holding waits for the answers to the round's holds.
	holding
	// saving waits for the attempt's first decision to be saved.
	saving
	// confirming waits for every child to save its hold for good. No client has heard of it.
	confirming
)

// inRound reports whether w.round is set.
func (ph phase) inRound() bool { return ph == filing || ph == quoting || ph == holding }

// hasten has an idle workflow begin a round without waiting for nudges.
func (w *workflow) hasten() {
	if w.phase == idle {
		w.phase = due
	}
}

// decided reports whether the current attempt has a start. A round is then a move.
func (w *workflow) decided() bool { return w.row.Stage != rows.ParentProgress_STAGE_OPEN }

// committed reports whether the current attempt has a start, and has not had go.
func (w *workflow) committed() bool { return w.row.Stage == rows.ParentProgress_STAGE_COMMITTED }

// begun reports whether the current attempt has had go.
func (w *workflow) begun() bool { return w.row.Stage >= rows.ParentProgress_STAGE_GO }

// An order is the last of the messages that a session need carry only once for an attempt.
type order uint8

const (
	noOrder order = iota
	orderedGo
	orderedRelease
	orderedAbandon
)
