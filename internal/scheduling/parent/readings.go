package parent

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// lastWordsTake is for how long after a piece's end its partners may still miss what it sent.
const lastWordsTake = 2 * time.Minute

// withDoubt turns a script's failure that may not be its own into a loss, for which the workflow is held. It
// is only for an attempt that has ended, so that the other pieces are stopped as for any failure.
func (r *runner) withDoubt(w *workflow, v verdict, runs []*wire.RunStatus) verdict {
	if v.outcome != wire.Outcome_OUTCOME_FAILED || !exited(v.run) || r.task(w, v.piece).Script == nil {
		return v
	}
	if partners := cutFrom(v.run, runs); partners != nil {
		v.outcome, v.doubt = wire.Outcome_OUTCOME_NODE_FAILURE, "while it was cut off from piece "+w.list(partners)
	} else if w.doubtsExitOf(v.piece) && w.failedAsWorkEnded(v, runs) {
		v.outcome, v.doubt = wire.Outcome_OUTCOME_NODE_FAILURE, "just as the other pieces completed, and perhaps only for that"
	}
	return v
}

// cutFrom returns the pieces that a script could not reach as it failed, and may have needed.
func cutFrom(failed *wire.RunStatus, runs []*wire.RunStatus) (pieces []int) {
	for piece, run := range runs {
		if slices.Contains(failed.CutFrom, int32(piece)) && jobspec.Stopped(run) > jobspec.Stopped(failed).Add(-lastWordsTake) {
			pieces = append(pieces, piece)
		}
	}
	return pieces
}

// doubtsExitOf reports whether a piece is a service whose owner has not said what its exit means.
func (w *workflow) doubtsExitOf(piece int) bool {
	return w.spec.Pieces[piece].Service && w.spec.Pieces[piece].ServiceExit == tuttiv1.ServiceExit_SERVICE_EXIT_UNSPECIFIED
}

// failedAsWorkEnded marks a service that may have failed because the last of the work hung up, which comes just before
// that is seen to exit. The work may as well have taken the service's failure for the end of its input.
func (w *workflow) failedAsWorkEnded(v verdict, runs []*wire.RunStatus) bool {
	const bySignal, lastSignal, brokenPipe = 128, 64, 13
	if signal := v.run.ExitCode - bySignal; v.run.Detail != "" || signal > 0 && signal <= lastSignal && signal != brokenPipe {
		return false
	}
	v.run = proto.CloneOf(v.run)
	v.run.Stopped = int64(jobspec.Stopped(v.run).Add(jobspec.Simultaneous))
	return w.outlivedWork(runs, v)
}

// workMayBeEnding reports whether the other pieces are spared for now, to see whether a service failed only as they hung up.
func (r *runner) workMayBeEnding(w *workflow, v verdict) bool {
	return w.doubtsExitOf(v.piece) && v.outcome == wire.Outcome_OUTCOME_FAILED && r.task(w, v.piece).Script != nil &&
		!r.reached(w, core.Time(v.run.GetStopped()).Add(jobspec.Simultaneous))
}
