package lobby

import (
	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
	"tutti/internal/scheduling/jobspec"
)

// maxCombinations bounds those of one user's unfinished jobs, and is what the largest array has. Each
// takes about as much of the parent's memory as a workflow does, and every leader loads them all.
const maxCombinations = jobspec.MaxTasks * jobspec.MaxCombinations

// CombinationsOf returns how many some pieces have, or zero if they have no alternatives.
func CombinationsOf(pieces []*tuttiv1.Piece) int {
	count := 1
	for _, piece := range pieces {
		count *= 1 + len(piece.Or)
	}
	if count == 1 {
		return 0
	}
	return count
}

// overCombinations returns the refusal for a checked spec that would take its owner past that limit, or nil.
func (l *Lobby) overCombinations(spec *tuttiv1.JobSpec) error {
	more := CombinationsOf(spec.Pieces)
	if more == 0 {
		return nil
	}
	if spec.Array != nil {
		indices, _ := jobspec.Indices(spec.Array.Indices) // the spec has been checked
		more *= len(indices)
	}
	has := l.Combinations(spec.User)
	for _, a := range l.chores.line {
		if array := l.specOf(a); array.User == spec.User {
			has += a.unborn() * CombinationsOf(array.Pieces)
		}
	}
	if has+more <= maxCombinations {
		return nil
	}
	return connect.Errorf(connect.CodeFailedPrecondition,
		"the alternatives of %s's unfinished jobs make %d combinations, and %d more would pass the limit of %d; nothing was submitted",
		spec.User, has, more, maxCombinations)
}
