package slurm

import (
	"fmt"
	"slices"
)

// cannotJudge reports whether the filter of states would take a job in one of the states that it may be in, and not in the other.
func (s *selection) cannotJudge(r *row) bool {
	return r.mayBeQueued() && slices.Contains(s.states, pending) != slices.Contains(s.states, running)
}

// noteUnknown has the command fail once it has printed its rows, if they rest on a state that is not known.
func (c *command) noteUnknown(s *selection, rows []*row, needs trait) {
	if i := slices.IndexFunc(rows, func(r *row) bool { return needs&showsState != 0 && r.shownState() == unknown || s.cannotJudge(r) }); i >= 0 {
		c.incomplete = unknownState(rows[i])
	}
}

func unknownState(r *row) error {
	return fmt.Errorf("the state of job %s is unavailable: %s", r.label(), r.Reason)
}
