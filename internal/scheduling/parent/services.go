package parent

import (
	"strings"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// A workflow's results come from the pieces that are no services, and that its owner has not cancelled.

func wasCancelled(run *wire.RunStatus) bool {
	return run.GetDismissed() == wire.Outcome_OUTCOME_CANCELLED
}

// markCancelled has a cancel count from when it is saved, even if the piece is lost before its cluster hears of that.
func (w *workflow) markCancelled(runs []*wire.RunStatus) []*wire.RunStatus {
	for _, piece := range w.row.GetCancelled() {
		if run := runs[piece]; run != nil && !wasCancelled(run) {
			runs[piece] = proto.CloneOf(run)
			runs[piece].Dismissed = wire.Outcome_OUTCOME_CANCELLED
		}
	}
	return runs
}

// workHasEnded reports whether nothing but services is left of an attempt.
func (w *workflow) workHasEnded(runs []*wire.RunStatus) bool {
	for piece, run := range runs {
		if !w.spec.Pieces[piece].Service && !hasEnded(run) {
			return false
		}
	}
	return true
}

// resultsOf returns the pieces whose exits with 0 complete an attempt. If some have scripts, only those count.
func (r *runner) resultsOf(w *workflow, runs []*wire.RunStatus) []*wire.RunStatus {
	var scripts, all []*wire.RunStatus
	for piece, run := range runs {
		if !w.spec.Pieces[piece].Service && !wasCancelled(run) {
			if all = append(all, run); jobspec.RunsScript(r.task(w, piece)) {
				scripts = append(scripts, run)
			}
		}
	}
	if scripts != nil {
		return scripts
	}
	return all
}

// outlivedWork marks a service whose end, of whatever kind, came after every other piece had completed.
func (w *workflow) outlivedWork(runs []*wire.RunStatus, v verdict) bool {
	if !w.spec.Pieces[v.piece].Service || v.outcome == wire.Outcome_OUTCOME_REQUEUED { // A restore may have lost the order.
		return false
	}
	last := &wire.End{Outcome: wire.Outcome_OUTCOME_COMPLETED}
	for piece, run := range runs {
		switch {
		case w.spec.Pieces[piece].Service || wasCancelled(run):
		case run.GetOutcome() != wire.Outcome_OUTCOME_COMPLETED:
			return false
		default:
			last.At = max(last.At, int64(jobspec.Stopped(run)))
		}
	}
	return jobspec.Cause(last, v.end()) == 0
}

// asScript returns the run of a piece with a script, marked as unstarted if that was never told to begin.
func asScript(run *wire.RunStatus) *wire.RunStatus {
	if run.GetWaiting() {
		run = proto.CloneOf(run)
		run.ScriptUnstarted = true
	}
	return run
}

// describeUnready puts into words a verdict on a piece that was not ready, or was waiting for one. For any other it returns "".
func (w *workflow) describeUnready(v verdict) string {
	runs, detail := w.runs(), v.run.GetDetail()
	switch {
	case v.outcome == wire.Outcome_OUTCOME_FAILED && strings.HasPrefix(detail, jobspec.NotReady):
		return "was " + detail
	case v.outcome != wire.Outcome_OUTCOME_TIMEOUT:
	case v.run.GetWaiting() && w.awaited(runs, v.piece) != nil:
		return "reached its time limit, and was still waiting for " + w.list(w.awaited(runs, v.piece)) + " to be ready"
	case !v.run.GetReady() && w.spec.Pieces[v.piece].Script.GetReady() != "":
		return "reached its time limit, and was never ready"
	}
	return ""
}

// describeCompletion is the reason of a workflow that has completed, which is empty unless it did so without some pieces.
func (w *workflow) describeCompletion() string {
	var cancelled []int
	for piece, run := range w.runs() {
		if wasCancelled(run) {
			cancelled = append(cancelled, piece)
		}
	}
	if cancelled == nil {
		return ""
	}
	return "it ran on without piece " + w.list(cancelled)
}
