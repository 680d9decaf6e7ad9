package fleet

import (
	"slices"

	"tutti/internal/contract/wire"
)

// delivers reports whether the run's script has completed, and its end may be waiting for its tunnels.
func (r *Run) delivers() bool {
	return r.row.Task.GetAbroad() && r.Status.Outcome == wire.Outcome_OUTCOME_COMPLETED
}

// hearUndelivered keeps the last word of a script that has completed, which stands if its machine says no more.
func (f *Fleet) hearUndelivered(s *share, state *wire.ShareState) {
	completed := state.Outcome == wire.Outcome_OUTCOME_COMPLETED || state.Exit.GetOutcome() == wire.Outcome_OUTCOME_COMPLETED
	if completed && s.row.Lead && !s.hasLeft() && !slices.Equal(state.Undelivered, s.run.Status.Undelivered) {
		f.revise(s.run).Undelivered = state.Undelivered
	}
}

// stopDelivery ends that wait, if there is one.
func (f *Fleet) stopDelivery(r *Run) {
	if r.delivers() && r.lead != nil {
		r.leaves = true
		f.sendStop(r.lead)
	}
}
