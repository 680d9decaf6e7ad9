package explore

import (
	"tutti/api/tuttiv1"
	"tutti/internal/lab/trace"
)

// choiceSeeds is a bit of the seed. With it, jobs gain alternatives, ranges of nodes and limits of their own.
const choiceSeeds = 1 << 20

// addChoices leaves a job's first combination as it was, so that it can always run.
func (r *run) addChoices(t *trace.Trace, d dice) {
	own, share := r.dice, pick(d, 0.3, 0.6, 1)
	r.dice = d
	defer func() { r.dice = own }()
	for _, job := range t.Lines {
		if job.Kind() != trace.KindJob || !d.chance(share) {
			continue
		}
		for i := range job.Pieces {
			piece := &job.Pieces[i]
			for range pick(d, 0, 1, 1, 2) {
				piece.Or = append(piece.Or, r.vary(job, r.drawPiece(pick(d, r.site.Clusters...), 1)))
			}
			*piece = r.vary(job, *piece)
		}
	}
}

// vary may give a piece a range, and a limit that changes nothing of how the job ends.
func (r *run) vary(job *trace.Line, piece trace.Piece) trace.Piece {
	if r.chance(0.25) {
		piece.MaxNodes = piece.Nodes + int32(r.between(1, 6))
	}
	switch {
	case !r.chance(0.25):
	case *job.Runtime > job.Limit:
		piece.Limit = job.Limit * r.seconds(0.5, 1)
	case *job.Runtime+0.01 < job.Limit:
		piece.Limit = r.seconds(*job.Runtime+0.01, job.Limit)
	}
	return piece
}

func (r *bridgedRun) addChoices(d dice) {
	for _, w := range r.workflows {
		for _, piece := range w.spec.Pieces {
			if d.chance(0.5) {
				piece.Or = []*tuttiv1.Piece{{Cluster: pick(d, r.site.Clusters...).Name, Nodes: int32(d.between(1, 4))}}
			}
			if d.chance(0.25) {
				piece.MaxNodes = piece.Nodes + int32(d.between(1, 6))
			}
		}
	}
}
