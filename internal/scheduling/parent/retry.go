package parent

import (
	"slices"

	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// retry takes the verdict on an attempt that has ended, and reports whether the workflow's retry_on newly asks for another.
// One whose work has exited with 0 is not repeated for a service's failure.
func (r *runner) retry(w *workflow, attempt uint32, runs []*wire.RunStatus, v verdict) bool {
	failed := v.outcome == wire.Outcome_OUTCOME_FAILED || v.doubt != "" || v.run.GetFailedInDoubt()
	if !failed || every(r.resultsOf(w, runs), jobspec.ExitedWithZero) || slices.ContainsFunc(runs, jobspec.CancelledThere) {
		return false
	}
	// Nobody can tell which of two close failures caused the other, so either's code counts. That of a piece which was told to stop is not its own.
	mayBeFirst := func(run *wire.RunStatus) bool {
		return run == v.run || jobspec.HasFailed(run) && jobspec.Stopped(run).Sub(jobspec.Stopped(v.run)) <= jobspec.Simultaneous
	}
	return slices.ContainsFunc(slices.Concat([]*wire.RunStatus{v.run}, runs), func(run *wire.RunStatus) bool {
		return mayBeFirst(run) && r.lobby.Retry(w.id, w.spec, attempt, run.GetExitCode())
	})
}
