package parent

import (
	"slices"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// A piece's own cluster replaces its lost nodes and starts its script again. The parent decides none of that. It
// only tells the owner and the other pieces, from what the clusters report.

// followChanges puts the pieces' changes into the history and the summary.
func (r *runner) followChanges(w *workflow, runs []*wire.RunStatus) {
	if w.row.State != tuttiv1.State_STATE_RUNNING || !slices.ContainsFunc(runs, func(run *wire.RunStatus) bool { return run.GetChanges() != nil }) {
		return
	}
	reason, moved := "", false
	for piece, run := range runs {
		r.noteChanges(w, piece, run)
		if awaits := run.GetChanges().GetAwaits(); awaits != "" && reason == "" {
			reason = jobspec.PieceLabel(w.spec.Pieces, piece) + " waits for " + awaits
		}
		moved = moved || piece < len(w.summary.Nodes) && w.summary.Nodes[piece] != run.GetNodes()
	}
	if w.row.Stage == rows.ParentProgress_STAGE_STARTED && (moved || reason != w.row.Reason) {
		r.announce(w, w.row.State, core.Time(w.row.ShownStart), reason)
	}
}

func (r *runner) noteChanges(w *workflow, piece int, run *wire.RunStatus) {
	w.row.Noted = append(w.row.Noted, make([]uint32, len(w.spec.Pieces)-len(w.row.Noted))...)
	for _, event := range jobspec.ChangesAfter(run, w.row.Noted[piece]) {
		r.note(w, 0, "%s %s", jobspec.PieceLabel(w.spec.Pieces, piece), event.Text)
		history := w.row.History
		history[len(history)-1].At = max(min(event.At, r.env.Now().Seconds()), history[len(history)-2].At)
		w.row.Noted[piece] = run.Changes.Count
	}
}

// sendPlaces tells each cluster that runs a script of a workflow where the pieces are, if that is news in this session.
func (r *runner) sendPlaces(w *workflow, runs []*wire.RunStatus) {
	scripted := func(piece int) bool { return r.task(w, piece).Script != nil }
	var revision uint32
	for _, run := range runs {
		if run != nil {
			revision += 1 + run.Changes.GetVersion()
		}
	}
	for _, pt := range w.parts {
		if !pt.link.open || pt.toldPlaces == revision {
			continue
		}
		if pt.toldPlaces = revision; len(runs) == 1 || !slices.ContainsFunc(pt.pieces, scripted) {
			continue
		}
		places := &wire.Places{Job: w.id, Attempt: w.row.Attempt}
		for _, run := range runs {
			if run != nil {
				places.Places = append(places.Places, jobspec.PlaceOf(run))
			}
		}
		r.send(pt.link, &wire.ToChild{Body: &wire.ToChild_Places{Places: places}})
	}
}

// besideLoss turns a script's failure into the loss that another piece had lately outlived, if there is one.
func (r *runner) besideLoss(w *workflow, v verdict, runs []*wire.RunStatus) verdict {
	if v.outcome != wire.Outcome_OUTCOME_FAILED || r.task(w, v.piece).Script == nil {
		return v
	}
	for piece, run := range runs {
		if loss := jobspec.Explains(int64(jobspec.Stopped(v.run)), run); loss != nil {
			return verdict{piece: piece, outcome: loss.Outcome, run: &wire.RunStatus{Detail: loss.Detail, CostsTry: loss.CostsTry}}
		}
	}
	return v
}
