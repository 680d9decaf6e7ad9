package parent

import (
	"cmp"
	"fmt"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// A verdict blames one piece for the end of an attempt that had go.
type verdict struct {
	piece int
	// run is nil if the piece's cluster has no record of it.
	run     *wire.RunStatus
	outcome wire.Outcome
	// at is when the piece's partners could first have missed it.
	at core.Time
}

// lost reports whether the piece was ended by the site and not by its own
// doing, so that the workflow deserves another attempt.
func (v verdict) lost() bool { return jobspec.StateOf(v.outcome) == tuttiv1.State_STATE_PENDING }

// state returns the state that the verdict leads to.
func (v verdict) state() tuttiv1.State {
	if v.lost() {
		return tuttiv1.State_STATE_WAITING
	}
	return jobspec.StateOf(v.outcome)
}

// judge returns the first bad end among the pieces, if one is known.
//
// It goes by when pieces ended and not by when the news came. A program that
// fails because its partner was lost is then requeued with it, and one that
// failed first is not rerun because its partner's lease ran out later.
func (p *Parent) judge(w *workflow) (first verdict, bad bool) {
	runs := w.runs()
	if piece := w.misinformed(runs); piece >= 0 {
		// However its script ends, that says nothing of the job.
		return verdict{piece: piece, run: runs[piece], outcome: wire.Outcome_OUTCOME_NODE_FAILURE}, true
	}
	for _, pt := range w.parts {
		for _, piece := range pt.pieces {
			if v := w.verdictOn(piece, runs[piece], pt.ended()); p.atFault(w, runs, v) && (!bad || v.at < first.at) {
				first, bad = v, true
			}
		}
	}
	// The partners that we killed may have been gone before the culprit was. But
	// later news may also have cleared it.
	if c := w.row.Culprit; bad && c != nil {
		if v := w.verdictOn(int(c.Piece), runs[c.Piece], true); p.atFault(w, runs, v) && v.lost() == first.lost() {
			return v, true
		}
	}
	return first, bad
}

// atFault reports whether a piece is known to have ended badly.
func (p *Parent) atFault(w *workflow, runs []*wire.RunStatus, v verdict) bool {
	return v.outcome != wire.Outcome_OUTCOME_UNSPECIFIED && v.outcome != wire.Outcome_OUTCOME_COMPLETED &&
		!p.outlivedScript(w, runs, v.run) && !p.hadItsTime(w, v)
}

// hadItsTime marks a piece of a hetjob that has reached a limit shorter than the script's. As in
// Slurm, the others go on.
func (p *Parent) hadItsTime(w *workflow, v verdict) bool {
	return v.outcome == wire.Outcome_OUTCOME_TIMEOUT && p.task(w, 0).Script.GetHetjob() && p.task(w, v.piece).Limit < p.task(w, 0).Limit
}

// scriptCompleted reports whether w is a hetjob whose one script has completed.
func (p *Parent) scriptCompleted(w *workflow, runs []*wire.RunStatus) bool {
	return runs[0].GetOutcome() == wire.Outcome_OUTCOME_COMPLETED && p.task(w, 0).Script.GetHetjob()
}

// outlivedScript marks a piece of a hetjob that was only waiting to be released. If an
// outage lets it reach its limit or the end of its lease, the work is done all the same.
func (p *Parent) outlivedScript(w *workflow, runs []*wire.RunStatus, run *wire.RunStatus) bool {
	return !notStarted(run) && endOfWork(run) >= endOfWork(runs[0]) && p.scriptCompleted(w, runs)
}

// endOfWork returns when a piece's script ended, or failing that all of it.
func endOfWork(run *wire.RunStatus) core.Time {
	return cmp.Or(core.Time(run.GetScriptEnded()), core.Time(run.GetEnded()), core.Never)
}

func (w *workflow) verdictOn(piece int, run *wire.RunStatus, partEnded bool) verdict {
	v := verdict{piece: piece, run: run, outcome: run.GetOutcome(), at: endOfWork(run)}
	if v.outcome == wire.Outcome_OUTCOME_UNSPECIFIED && partEnded {
		v.outcome = wire.Outcome_OUTCOME_NOT_STARTED
	}
	// These are noticed only well after the partners could have felt them.
	neverHeard := v.outcome == wire.Outcome_OUTCOME_KILLED_ALONE && notStarted(run) && run.Detail != ""
	if v.outcome == wire.Outcome_OUTCOME_NODE_FAILURE || v.outcome == wire.Outcome_OUTCOME_NOT_STARTED || neverHeard {
		v.at = 0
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
	case wire.Outcome_OUTCOME_NODE_FAILURE:
		what = "lost a node"
		if v.piece == w.misinformed(w.runs()) {
			what = "was told of a node that was then replaced"
		} else if v.run.GetUntold() {
			what = "left no word of how it ended"
		}
	case wire.Outcome_OUTCOME_KILLED_ALONE:
		what = "lost touch with its partners"
		if v.run.GetScriptUnstarted() {
			what = "did not start"
		}
	default:
		what = "did not start"
		if v.run == nil {
			what = "is no longer known there"
		}
	}
	if detail := v.run.GetDetail(); detail != "" {
		what += " (" + detail + ")"
	}
	return fmt.Sprintf("piece %d on %s %s", v.piece, w.spec.Pieces[v.piece].Cluster, what)
}
