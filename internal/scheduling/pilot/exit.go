package pilot

import "tutti/internal/contract/wire"

// A pilot exits with its script's code, which is what Slurm's accounts then show. If the
// script did not end by itself, one of these says so to a bridge that missed the end.
const (
	exitTimeout = 124
	// ExitLost is also for a pilot that cannot come to its gate.
	ExitLost = 75
	// ExitNoFolder is for a job that cannot make its temporary folder, and so starts no pilot.
	ExitNoFolder = 73
	// ExitUnclear is for an end that only a call or a receipt could tell rightly.
	ExitUnclear = 76
)

func exitCode(state *wire.ShareState, findings *wire.Findings, reported bool) int32 {
	switch code := state.ExitCode; {
	case !reported && (findings.GetBasis() == wire.Basis_BASIS_TWO_READINGS || findings.GetExitedWithZero()):
		return ExitUnclear
	case state.Wish != wire.Wish_WISH_UNSPECIFIED:
		return ExitLost
	case state.Outcome == wire.Outcome_OUTCOME_TIMEOUT:
		return exitTimeout
	case state.Outcome != wire.Outcome_OUTCOME_COMPLETED && state.Outcome != wire.Outcome_OUTCOME_FAILED:
		return ExitLost
	case !reported && (code == exitTimeout || code == ExitLost || code == ExitUnclear || code > 128):
		return 1
	default:
		return code
	}
}

// OutcomeOf returns what became of a piece, from the code of a pilot that never said. One
// over 128 is that of a pilot that was killed.
func OutcomeOf(code int32) (_ wire.Outcome, scriptCode int32) {
	switch {
	case code == 0:
		return wire.Outcome_OUTCOME_COMPLETED, 0
	case code == exitTimeout:
		return wire.Outcome_OUTCOME_TIMEOUT, 0
	case Ran(code) && code != ExitUnclear:
		return wire.Outcome_OUTCOME_FAILED, code
	}
	return wire.Outcome_OUTCOME_NODE_FAILURE, 0
}

// Ran reports whether such a code proves that the piece started.
func Ran(code int32) bool { return code != ExitLost && code <= 128 }
