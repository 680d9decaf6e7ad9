package parent

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// A workflow's charge is the sum of what its pieces report, with two exceptions. One that is cancelled is in the history
// before they have ended. A hetjob's pieces may stand by for a script that has ended, or that never starts.

// afterScript returns when a hetjob's pieces stop counting, if the last of them outlasted a script that is known to have gone.
// Its tasks have a grace, and so have their nodes. A piece that lasted longer had not been told. Otherwise it returns zero.
func afterScript(gone, last core.Time) core.Time {
	if gone != 0 && last.Sub(gone) > 2*core.KillGrace {
		return gone.Add(core.KillGrace)
	}
	return 0
}

// endWithScript returns the end of a workflow's attempt, given that of its last piece.
func (r *runner) endWithScript(w *workflow, runs []*wire.RunStatus, last core.Time) core.Time {
	if !r.task(w, 0).Script.GetHetjob() {
		return last
	}
	return cmp.Or(afterScript(core.Time(runs[0].GetScriptEnded()), last), last)
}

// chargedUntil returns the time after which no piece of a finished workflow's last attempt counts, or zero.
func chargedUntil(first *tuttiv1.Script, state tuttiv1.State, ended, firstEnded core.Time) core.Time {
	switch until := afterScript(firstEnded, ended); {
	case !first.GetHetjob():
		return 0
	case until != 0 || state == tuttiv1.State_STATE_CANCELLED:
		return until
	}
	return ended
}

// waive takes from the current attempt's reports what its pieces used after a time, which may be zero for none.
func (w *workflow) waive(until core.Time) {
	for _, pt := range w.parts {
		pt.report = proto.CloneOf(pt.report)
		for _, run := range pt.report.Pieces {
			if nodes := w.spec.Pieces[run.Piece].Nodes; jobspec.Excess(nodes, run, until) > 0 {
				run.NodeSeconds, run.Partial = new(usedUntil(nodes, run, until)), true
			}
		}
	}
}

func usedUntil(nodes int32, run *wire.RunStatus, until core.Time) float64 {
	return jobspec.Used(nodes, run) - jobspec.Excess(nodes, run, until)
}

func chargedRun(nodes int32, status *wire.RunStatus, until core.Time) *tuttiv1.PieceRun {
	run := jobspec.PieceRun(nodes, status)
	if run.NodeSeconds != nil {
		*run.NodeSeconds -= jobspec.Excess(nodes, status, until)
	}
	return run
}

// chargeLastAttempt sets the node-seconds of the runs with which a workflow is archived.
func (r *runner) chargeLastAttempt(w *workflow, job *tuttiv1.Job, until core.Time) {
	w.nameFailedStageIns(job)
	runs := w.runs()
	for _, pt := range w.parts {
		heard := r.env.Now()
		if !pt.link.open {
			heard = pt.link.closedAt
		}
		heard = min(heard, cmp.Or(until, heard))
		for _, piece := range pt.pieces {
			switch run, nodes := runs[piece], w.spec.Pieces[piece].Nodes; {
			case notStarted(run):
			case run.Ended == 0:
				job.Runs[piece].NodeSeconds = new(jobspec.UsedSoFar(nodes, run, heard))
			default:
				job.Runs[piece] = chargedRun(nodes, run, until)
			}
		}
	}
}

// partialCharge returns what to add to the reason of a stored workflow, if its leader cancelled it with no word of a running piece.
func partialCharge(job *tuttiv1.Job) string {
	unheard := slices.IndexFunc(job.Runs, func(run *tuttiv1.PieceRun) bool { return run.Nodes == "" && run.Ended == 0 })
	if job.Summary.State != tuttiv1.State_STATE_CANCELLED || job.Summary.Start == 0 || unheard < 0 {
		return ""
	}
	return "; its charge is partial until " + job.Spec.Pieces[unheard].Cluster + " is heard"
}
