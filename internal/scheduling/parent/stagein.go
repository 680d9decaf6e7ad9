package parent

import (
	"slices"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/hosting"
)

// stageInTable marks each attempt on each cluster whose stage-ins have been charged for.
const stageInTable = 'I'

func stagesIn(piece *tuttiv1.Piece) bool { return piece.PrepareLimit > 0 }

// mayHaveStagedInSince allows for any later attempt that may have had a start, since a child begins a stage-in with no further order.
func (w *workflow) mayHaveStagedInSince(attempt uint32) bool {
	return slices.ContainsFunc(w.spec.Pieces, stagesIn) && (w.row.Attempt > attempt+1 || w.row.Attempt > attempt && w.decided())
}

// chargeStageIns takes any report. The attempt may never have had a run, and its workflow may have gone on or finished since.
func (r *runner) chargeStageIns(l *link, report *wire.Report) {
	if report.StageIns == nil {
		return
	}
	mark := core.NumberKey(stageInTable, report.Job, uint64(report.Attempt), uint64(l.cluster.Group))
	if r.env.Get(mark, &wire.Report{}) {
		return
	}
	r.env.Put(mark, &wire.Report{Attempt: report.Attempt})
	for _, s := range report.StageIns {
		if w := r.live[report.Job]; w != nil {
			r.chargeLive(w, int(s.Piece), l.cluster.Name, s.GetNodeSeconds())
		} else if job := r.stored(report.Job); job != nil && !hosting.WasGuest(job) && int(s.Piece) < len(job.Spec.Pieces) {
			addUse(job, int(s.Piece), l.cluster.Name, s.GetNodeSeconds())
			r.correct(job)
		}
	}
}

// nameFailedStageIns gives a finished workflow the node and the files of each.
func (w *workflow) nameFailedStageIns(job *tuttiv1.Job) {
	for _, pt := range w.parts {
		for _, s := range pt.report.GetStageIns() {
			if s.Nodes == "" {
				continue
			}
			for len(job.Runs) < len(w.spec.Pieces) {
				job.Runs = append(job.Runs, &tuttiv1.PieceRun{})
			}
			job.Runs[s.Piece] = &tuttiv1.PieceRun{Nodes: s.Nodes, Output: s.Output, Error: s.Error, Files: s.Files, HostJob: s.HostJob}
		}
	}
}
