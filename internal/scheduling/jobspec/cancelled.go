package jobspec

import "tutti/internal/contract/wire"

// CancelledThere reports whether a person has cancelled a piece at its own cluster, as with scancel.
// Like any cancel, that goes before every request for another run.
func CancelledThere(run *wire.RunStatus) bool {
	return run.GetOutcome() == wire.Outcome_OUTCOME_CANCELLED && !run.Released && run.Dismissed == 0
}
