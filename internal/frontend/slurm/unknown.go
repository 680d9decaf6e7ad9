package slurm

import (
	"fmt"
	"slices"
)

// cannotJudge reports whether the filter of states would take a job in one of the states that it may be in, and not in the other.
func (s *selection) cannotJudge(r *row) bool {
	return r.mayBeQueued() && slices.Contains(s.states, pending) != slices.Contains(s.states, running)
}

// refuseToGuess fails a listing that rests on a state which is not known, unless it has the reason, which says so.
// Tools that read the state alone may take a word that is not Slurm's for the job's end, but they all outlast a failure.
func (s *selection) refuseToGuess(rows []*row, shown trait) error {
	i := slices.IndexFunc(rows, func(r *row) bool { return shown&showsState != 0 && r.shownState() == unknown || s.cannotJudge(r) })
	if i < 0 || shown&showsReason != 0 {
		return nil
	}
	return fmt.Errorf("%w\nAdd the field Reason to list such jobs too", unknownState(rows[i]))
}

func unknownState(r *row) error {
	return fmt.Errorf("the state of job %s is unavailable: %s", r.label(), r.Reason)
}
