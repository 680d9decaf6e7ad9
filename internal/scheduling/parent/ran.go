package parent

import (
	"cmp"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// A piece's results are where its script last ran. A later attempt may have chosen another cluster, and never begun there.

var errPlaceUnknown = errors.New("it is not known which of its alternatives ran, so look in their folders")

func ranAs(pieces []*tuttiv1.Piece) *tuttiv1.Ran {
	ran := &tuttiv1.Ran{}
	for _, piece := range pieces {
		ran.Alternatives = append(ran.Alternatives, piece.Alternative)
	}
	return ran
}

func hasRun(ran *tuttiv1.Ran) bool { return len(ran.Alternatives) > 0 }

func begunScript(run *wire.RunStatus) bool { return jobspec.Began(run) && !run.Waiting }

// ranOf returns where the pieces of a workflow that stages files have run, up to and with its current attempt.
func (w *workflow) ranOf() []*tuttiv1.Ran {
	if w.asked.StageDir == "" {
		return nil
	}
	all := slices.Clone(w.row.Ran)
	if all == nil {
		unsaved := &tuttiv1.Ran{}
		if jobspec.Restarts(w.row.Attempt, w.row.FalseStarts) > 0 { // That was since a backup, or in format 8.
			unsaved = ranAs(w.spec.Pieces)
			unsaved.Guessed = slices.ContainsFunc(w.asked.Pieces, func(piece *tuttiv1.Piece) bool { return len(piece.Or) > 0 })
		}
		all = slices.Repeat([]*tuttiv1.Ran{unsaved}, len(w.spec.Pieces))
	}
	for piece, run := range w.runs() {
		// A cancel may come before word of a start. That word is then awaited, unless there is nowhere else to look.
		over := run.GetEnded() != 0
		if w.begun() && jobspec.MayHaveRun(run) && (!over || !run.Waiting) && (over || begunScript(run) || !hasRun(all[piece])) {
			all[piece] = ranAs(w.spec.Pieces)
			all[piece].Cancelled = wasCancelled(run)
		}
	}
	return all
}

// earlierRan is ranOf for the row of the next attempt.
func (w *workflow) earlierRan() []*tuttiv1.Ran {
	if all := w.ranOf(); slices.ContainsFunc(all, hasRun) {
		return all
	}
	return nil
}

// noteRan takes late word of a piece in the last attempt of a finished job.
func noteRan(job *tuttiv1.Job, run *wire.RunStatus) {
	if job.Ran != nil && begunScript(run) {
		ran := job.Ran[run.Piece]
		ran.Alternatives, ran.Guessed = ranAs(job.Spec.Pieces).Alternatives, false
	}
}

// lastRuns returns a finished job as it was asked for, and each piece as it last ran or nil. All have their scripts.
func (g *registry) lastRuns(job *tuttiv1.Job) (asked *tuttiv1.JobSpec, pieces []*tuttiv1.Piece) {
	if asked = job.Spec; job.Asked != nil {
		asked = proto.CloneOf(asked)
		asked.Pieces = job.Asked
	}
	asked = g.lobby.Scripts.Fill(cmp.Or(job.Summary.ArrayId, job.Summary.Id), asked)
	var chosen []int32
	var spec *tuttiv1.JobSpec
	for i := range asked.Pieces {
		ran := ranAs(job.Spec.Pieces)
		if job.Ran != nil {
			ran = job.Ran[i]
		}
		if !hasRun(ran) {
			pieces = append(pieces, nil)
			continue
		}
		if !slices.Equal(chosen, ran.Alternatives) {
			var combination []*tuttiv1.Piece
			for _, alternative := range ran.Alternatives {
				combination = append(combination, &tuttiv1.Piece{Alternative: alternative})
			}
			chosen, spec = ran.Alternatives, jobspec.Chosen(asked, combination)
		}
		pieces = append(pieces, spec.Pieces[i])
	}
	return asked, pieces
}
