package jobspec

import (
	"fmt"
	"strings"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/wire"
	"tutti/internal/text/hostlist"
)

// SubmissionLost begins the reason of a finished job of which a restore has left only the report of a run.
const SubmissionLost = "its submission was lost in a restore"

// IsLost reports whether a finished job is such a one, and did not complete. Its dependents then wait for their owners.
func IsLost(job *tuttiv1.Summary) bool {
	return job.State != tuttiv1.State_STATE_COMPLETED && strings.HasPrefix(job.Reason, SubmissionLost)
}

// CameToItsEnd reports whether a run ended in a way after which its job would not have run again.
func CameToItsEnd(run *wire.RunStatus) bool {
	return run != nil && MayHaveRun(run) && !Lost(run.Outcome) && run.Wish == wire.Wish_WISH_UNSPECIFIED
}

// MayBeDone is also true of a run whose script exited with 0 in its grace. That may have finished, or only saved.
func MayBeDone(run *wire.RunStatus) bool {
	return CameToItsEnd(run) || (ExitedWithZero(run) || run.GetZeroAtDown()) && run.Wish == wire.Wish_WISH_UNSPECIFIED
}

// ZeroInGrace reports whether a script that was told to stop for another run exited with 0. It may have finished, or only saved.
func ZeroInGrace(state *wire.ShareState) bool {
	told := state.Outcome == wire.Outcome_OUTCOME_PREEMPTED || state.Outcome == wire.Outcome_OUTCOME_REQUEUED && state.Killed
	return told && endedWithZero(state)
}

// ZeroAtDown is ZeroInGrace for a script that was stopped with its site.
func ZeroAtDown(state *wire.ShareState) bool { return state.Downed && endedWithZero(state) }

func endedWithZero(state *wire.ShareState) bool {
	return state.Phase == wire.ShareState_PHASE_ENDED && state.Ran && !state.Inferred && state.ExitCode == 0
}

// CountNodes counts a run's.
func CountNodes(run *wire.RunStatus) int32 {
	names, _ := hostlist.Expand(run.GetNodes()) // A list that cannot be read has none.
	return int32(len(names))
}

// OldStartReport says what became of a run that an earlier epoch began.
func OldStartReport(run *wire.RunStatus) string {
	end := "was stopped"
	switch {
	case !MayBeDone(run):
	case !CameToItsEnd(run):
		end = "had exited with 0 as it was being stopped"
	case run.Outcome == wire.Outcome_OUTCOME_CANCELLED:
		end = "had been cancelled"
	case run.Outcome == wire.Outcome_OUTCOME_TIMEOUT:
		end = "had reached its time limit"
	default:
		end = fmt.Sprintf("had exited with %d", run.ExitCode)
	}
	return fmt.Sprintf("a run from before the restore, on %s, %s", run.Nodes, end)
}
