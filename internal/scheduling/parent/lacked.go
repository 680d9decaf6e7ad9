package parent

import (
	"cmp"
	"slices"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// A workflow that the backup lacks is pieced together from what its clusters have. That is enough to see a running attempt to its
// end and to charge for it. It has no scripts, so it never starts again.

const submissionLost = "its submission was lost when the parent scheduler was restored from a backup"

// describedBy returns a part and a task of an attempt. Either is nil if no child has told of one.
func describedBy(finds []*find) (part *wire.Part, task *wire.Task) {
	for _, f := range finds {
		part = cmp.Or(part, f.remnant.GetPart())
		task = cmp.Or(task, cmp.Or(f.remnant.GetTasks()...))
	}
	return part, task
}

// pieceTogether returns a new workflow for an attempt that had go and was found whole. Any other that has a known
// owner is archived as failed, and the result is nil.
func (p *Parent) pieceTogether(id uint64, finds []*find) *workflow {
	part, task := describedBy(finds)
	if part.GetAllPieces() == 0 { // Formats 1 to 5 have no count, so a later report could be of any piece.
		return nil
	}
	spec := &tuttiv1.JobSpec{
		User: part.User, Account: part.Account, Name: task.GetName(), Comment: task.GetComment(), NoRequeue: part.NoRequeue,
		Pieces: piecesIn(finds, int(part.AllPieces)),
	}
	if task != nil && task.Grace != nil {
		spec.Grace = new(time.Duration(*task.Grace).Seconds())
	}
	for _, f := range finds {
		spec.Limit = max(spec.Limit, time.Duration(f.remnant.GetPart().GetLimit()).Seconds())
	}
	submitted := core.Time(part.Submitted)
	switch {
	case !slices.ContainsFunc(finds, (*find).hadGo):
		p.archiveLacked(id, spec, submitted, finds, submissionLost+", and it had yet to start: submit it again")
	case countRuns(finds) != int(part.AllPieces) || slices.Contains(spec.Pieces, nil):
		p.archiveLacked(id, spec, submitted, finds, submissionLost+", and not all of its pieces were found: it may have completed")
	default:
		host{p}.Create(id, spec, nil, submitted)
		p.live[id].row.History[0].At = submitted.Seconds()
	}
	return p.live[id]
}

// archiveLacked leaves it to the clusters' reports to fill in the runs, and with them the charge.
func (p *Parent) archiveLacked(id uint64, spec *tuttiv1.JobSpec, submitted core.Time, finds []*find, reason string) {
	var unnumbered []*tuttiv1.Piece
	for _, f := range finds {
		if len(f.report.Pieces) == 0 {
			unnumbered = append(unnumbered, f.remnant.GetPart().GetPieces()...)
		}
	}
	now := p.env.Now().Seconds()
	job := &tuttiv1.Job{
		Spec: spec, Attempt: finds[0].report.Attempt, Ended: now,
		History: []*tuttiv1.Event{{At: submitted.Seconds(), Text: "submitted"}, {At: now, Text: "failed"}},
	}
	for i, piece := range spec.Pieces {
		if piece == nil && len(unnumbered) > 0 {
			piece, unnumbered = unnumbered[0], unnumbered[1:]
		}
		spec.Pieces[i], job.Runs = cmp.Or(piece, &tuttiv1.Piece{Cluster: "unknown"}), append(job.Runs, &tuttiv1.PieceRun{})
	}
	job.Summary = jobspec.Summarize(id, spec, submitted.Seconds())
	job.Summary.State, job.Summary.Reason, job.Summary.Recorded = tuttiv1.State_STATE_FAILED, reason, now
	p.lobby.History.Put(id, job)
}

// cannotStart reports whether w was pieced together, and nothing but that keeps it from another attempt.
func (p *Parent) cannotStart(w *workflow) bool {
	return p.search != nil && p.search.survivors[w.id] != nil && p.search.survivors[w.id].row.PiecedTogether && w.eligible()
}
