package parent

import (
	"slices"

	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// retry takes the verdict on an attempt that has ended, and reports whether the workflow's retry_on newly asks for another.
// One whose work has exited with 0 is not repeated for a service's failure.
func (r *runner) retry(w *workflow, attempt uint32, runs []*wire.RunStatus, v verdict) bool {
	failed := v.outcome == wire.Outcome_OUTCOME_FAILED || v.doubt != "" || v.run.GetDetail() == jobspec.FailedInACut
	return failed && !every(r.resultsOf(w, runs), jobspec.ExitedWithZero) && !slices.ContainsFunc(runs, jobspec.CancelledThere) &&
		r.lobby.Retry(w.id, w.spec, attempt, v.run.GetExitCode())
}
