package parent

import (
	"cmp"
	"slices"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// signal is never parked, for the same reason as update.
func (p *Parent) signal(call *core.Call, request *tuttiv1.SignalRequest) error {
	if err := cmp.Or(p.checkPiece(request.Id, request.Piece), p.checkSearched(request.Id)); err != nil {
		return err
	}
	if request.Signal.GetRestart() {
		if err := jobspec.CheckRestart(p.site, cmp.Or(p.lookUp(request.Id), p.lobby.Describe(request.Id)), request); err != nil {
			return err
		}
	}
	err := p.lobby.Signal(call, request, func(id uint64, signal *tuttiv1.Signal) {
		w := p.live[id]
		w.addSignal(signal, request.Piece)
		p.save(w)
		p.running.sendSignals(w)
	})
	if err == nil {
		err = p.checkReach(request.Id)
	}
	if err == nil {
		p.env.Reply(call, &tuttiv1.SignalResponse{Job: p.summaryOf(request.Id)}, nil)
	}
	return err
}

// addSignal follows the note of a signal, which is for every piece unless only names one.
func (w *workflow) addSignal(signal *tuttiv1.Signal, only *int32) {
	row := w.row
	if only != nil {
		row.History[len(row.History)-1].Text += " in " + jobspec.PieceLabel(w.spec.Pieces, int(*only))
		w.splitSignals()
	}
	if row.PieceSignals == nil {
		row.Signals = jobspec.WithSignal(row.Signals, signal)
	}
	row.PieceSignals = slices.Clone(row.PieceSignals) // A message may have the last.
	for piece, sent := range row.PieceSignals {
		if only == nil || piece == int(*only) {
			row.PieceSignals[piece] = jobspec.WithSignal(sent, signal)
		}
	}
}

// splitSignals gives each piece a list of its own, unless it has one.
func (w *workflow) splitSignals() {
	if row := w.row; row.PieceSignals == nil {
		row.PieceSignals = slices.Repeat([]*wire.Signals{cmp.Or(row.Signals, &wire.Signals{})}, len(w.spec.Pieces))
	}
}

// countSignals learns of those that the pieces were sent after a backup. They would take as many more for repeats.
func (r *runner) countSignals(w *workflow, runs []*wire.RunStatus) {
	for piece, run := range runs {
		had, row := run.GetSignals(), w.row
		if had > 0 && had > jobspec.SignalsOf(&wire.SignalPart{Signals: row.Signals, OfPieces: row.PieceSignals}, int32(piece)).GetCount() {
			w.splitSignals()
			row.PieceSignals = slices.Clone(row.PieceSignals)
			row.PieceSignals[piece] = &wire.Signals{Count: had}
			r.save(w)
		}
	}
}

// sendSignals gives the attempt's signals to each child that has not had them all in this session.
func (r *runner) sendSignals(w *workflow) {
	if w.row.Signals.GetCount() == 0 && w.row.PieceSignals == nil {
		return
	}
	signals := &wire.SignalPart{Job: w.id, Attempt: w.row.Attempt, Signals: w.row.Signals, OfPieces: w.row.PieceSignals}
	for _, pt := range w.parts {
		var count uint32
		for _, piece := range pt.pieces {
			count += jobspec.SignalsOf(signals, int32(piece)).GetCount()
		}
		if pt.link.open && pt.signalled < count {
			pt.signalled = count
			r.send(pt.link, &wire.ToChild{Body: &wire.ToChild_Signal{Signal: signals}})
		}
	}
}
