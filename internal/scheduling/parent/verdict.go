package parent

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// A verdict blames one piece for the end of an attempt that had go.
type verdict struct {
	piece int
	// run is nil if the piece's cluster has no record of it.
	run     *wire.RunStatus
	outcome wire.Outcome
	// misinformed says that its script was told of a node that was then replaced.
	misinformed bool
	// doubt says why a script's failure, which is put down as a loss, may not have been its own.
	doubt string
}

// misinformedAt is the verdict on such a piece. It is lost however its script ends.
func misinformedAt(piece int, run *wire.RunStatus) verdict {
	return verdict{piece: piece, run: run, outcome: wire.Outcome_OUTCOME_NODE_FAILURE, misinformed: true}
}

// lost reports whether the piece was ended by the site and not by its own
// doing, so that the workflow deserves another attempt.
func (v verdict) lost() bool { return jobspec.Lost(v.outcome) }

// state returns the state that the verdict leads to.
func (v verdict) state() tuttiv1.State {
	if v.lost() {
		return tuttiv1.State_STATE_WAITING
	}
	return jobspec.StateOf(v.outcome)
}

// end dates a verdict. A piece that was lost before all of it had started was missing from the first.
func (v verdict) end() *wire.End {
	end := &wire.End{Outcome: v.outcome, At: int64(jobspec.Stopped(v.run)), Ordered: v.run.GetReleased()}
	undated := v.outcome == wire.Outcome_OUTCOME_NODE_FAILURE && v.run.GetStopped() == 0 // It was noticed well after it happened.
	if undated || v.lost() && notStarted(v.run) {
		end.At = 0
	}
	return end
}

// judge returns the cause of the current attempt's end, if a bad one is known.
func (r *runner) judge(w *workflow) (v verdict, bad bool) {
	runs := w.runs()
	if piece := w.misinformed(runs); piece >= 0 {
		return misinformedAt(piece, runs[piece]), true
	}
	verdicts := make([]verdict, len(runs))
	for _, pt := range w.parts {
		for _, piece := range pt.pieces {
			verdicts[piece] = verdictOn(piece, runs[piece], pt.ended())
		}
	}
	return r.blame(w, runs, verdicts, w.row.Culprit)
}

// blame picks the cause among the verdicts on an attempt's pieces.
//
// It goes by when things happened and not by when the news came. A program that fails because
// its partner was lost is then requeued with it, and one that failed first is not rerun because
// its partner's lease ran out later.
func (r *runner) blame(w *workflow, runs []*wire.RunStatus, verdicts []verdict, stoppedFor *rows.ParentProgress_Culprit) (v verdict, bad bool) {
	ends := make([]*wire.End, len(verdicts))
	over := !slices.ContainsFunc(runs, func(run *wire.RunStatus) bool { return run.GetEnded() == 0 })
	for piece, v := range verdicts {
		if over && v.run.GetUntold() {
			// A completion that may not be one has let its partners run on.
			v.outcome = wire.Outcome_OUTCOME_NODE_FAILURE
			verdicts[piece] = v
		}
		if !r.atFault(w, runs, v) {
			continue
		}
		ends[piece] = v.end()
		if v.run.GetStopped() == 0 && stoppedFor != nil && piece != int(stoppedFor.Piece) {
			// Its cluster does not say whether it was our order that ended it.
			ends[piece].Ordered = v.outcome == outcomeFor(stoppedFor.State) || v.outcome == wire.Outcome_OUTCOME_NOT_STARTED
		}
	}
	if piece := jobspec.Cause(ends...); piece >= 0 {
		if v = r.besideLoss(w, w.besideLateCue(verdicts[piece].besideFrozen(runs), runs), runs); over {
			v = r.withDoubt(w, v, runs)
		}
		return v, true
	}
	return verdict{}, false
}

// besideFrozen turns a timeout into a loss if the piece may have spent its time waiting for a partner that was frozen.
func (v verdict) besideFrozen(runs []*wire.RunStatus) verdict {
	if v.outcome == wire.Outcome_OUTCOME_TIMEOUT && slices.ContainsFunc(runs, func(run *wire.RunStatus) bool {
		afterwards := max(0, run.GetStopped()-v.run.Stopped)
		return run.GetFrozen()-afterwards > v.run.Frozen
	}) {
		v.outcome, v.run = wire.Outcome_OUTCOME_NODE_FAILURE, proto.CloneOf(v.run)
		v.run.Detail = jobspec.CutShort
	}
	return v
}

// atFault reports whether a piece is known to have ended badly.
func (r *runner) atFault(w *workflow, runs []*wire.RunStatus, v verdict) bool {
	return v.outcome != wire.Outcome_OUTCOME_UNSPECIFIED && v.outcome != wire.Outcome_OUTCOME_COMPLETED &&
		!r.outlivedScript(w, runs, v.piece) && !r.hadItsTime(w, v) && !wasCancelled(v.run) && !w.outlivedWork(runs, v)
}

// hadItsTime marks a piece of a hetjob that has reached a limit shorter than the script's. As in
// Slurm, the others go on.
func (r *runner) hadItsTime(w *workflow, v verdict) bool {
	return v.outcome == wire.Outcome_OUTCOME_TIMEOUT && r.task(w, 0).Script.GetHetjob() && r.task(w, v.piece).Limit < r.task(w, 0).Limit
}

// scriptCompleted reports whether w is a hetjob whose one script has completed.
func (r *runner) scriptCompleted(w *workflow, runs []*wire.RunStatus) bool {
	return runs[0].GetOutcome() == wire.Outcome_OUTCOME_COMPLETED && r.task(w, 0).Script.GetHetjob()
}

// outlivedScript marks a piece of a hetjob that was only waiting to be released. If an
// outage lets it reach its limit or the end of its lease, the work is done all the same.
func (r *runner) outlivedScript(w *workflow, runs []*wire.RunStatus, piece int) bool {
	script, run := runs[0], runs[piece]
	if piece == 0 || notStarted(run) || !exited(script) || !r.task(w, 0).Script.GetHetjob() {
		return false
	}
	exit := &wire.End{Outcome: script.Outcome, At: int64(jobspec.Stopped(script))}
	end := &wire.End{Outcome: run.Outcome, At: int64(jobspec.Stopped(run))}
	unseen := end.Outcome == wire.Outcome_OUTCOME_TIMEOUT && jobspec.ExitedUnseenBefore(exit.At, script.HeldUp, end.At)
	return unseen || slices.Contains(script.WholePieces, int32(piece)) || r.scriptCompleted(w, runs) && jobspec.Cause(exit, end) == 0
}

// exited reports whether a piece's script has come to its own end.
func exited(run *wire.RunStatus) bool {
	return run.GetOutcome() == wire.Outcome_OUTCOME_COMPLETED || run.GetOutcome() == wire.Outcome_OUTCOME_FAILED && !run.Released
}

func verdictOn(piece int, run *wire.RunStatus, partEnded bool) verdict {
	v := verdict{piece: piece, run: run, outcome: run.GetOutcome()}
	if v.outcome == wire.Outcome_OUTCOME_UNSPECIFIED && partEnded {
		v.outcome = wire.Outcome_OUTCOME_NOT_STARTED
	}
	return v
}

// describe puts a verdict into words.
func (w *workflow) describe(v verdict) string {
	var what string
	switch v.outcome {
	case wire.Outcome_OUTCOME_FAILED:
		what = fmt.Sprintf("failed with exit code %d", v.run.GetExitCode())
	case wire.Outcome_OUTCOME_TIMEOUT:
		what = "reached its time limit"
	case wire.Outcome_OUTCOME_CANCELLED:
		what = "was cancelled"
	case wire.Outcome_OUTCOME_PREEMPTED:
		what = "was preempted"
	case wire.Outcome_OUTCOME_REQUEUED:
		what = "was stopped, to run again"
	case wire.Outcome_OUTCOME_NODE_FAILURE:
		what = "lost a node"
		switch {
		case v.doubt != "":
			what = fmt.Sprintf("failed with exit code %d %s", v.run.ExitCode, v.doubt)
		case v.misinformed:
			what = "was told of a node that was then replaced"
		case v.run.GetUntold():
			what = "left no word of how it ended"
		}
	case wire.Outcome_OUTCOME_KILLED_ALONE:
		what = "lost touch with its partners"
		if v.run.GetScriptUnstarted() {
			what = "did not start"
		}
	default:
		what = "did not start"
		if v.run.GetOutcome() == wire.Outcome_OUTCOME_UNSPECIFIED {
			what = "is no longer known there"
		}
	}
	if detail := v.run.GetDetail(); detail != "" {
		what += " (" + detail + ")"
	}
	return fmt.Sprintf("%s on %s %s", jobspec.PieceLabel(w.spec.Pieces, v.piece), w.spec.Pieces[v.piece].Cluster, cmp.Or(w.describeUnready(v), what))
}
