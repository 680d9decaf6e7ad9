package parent

import (
	"cmp"
	"slices"

	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// signal is never parked, for the same reason as update.
func (p *Parent) signal(call *core.Call, request *tuttiv1.SignalRequest) error {
	if err := cmp.Or(p.refuseGuest(request.Id), p.checkPiece(request.Id, request.Piece)); err != nil {
		return err
	}
	if request.Signal.GetRestart() {
		job := cmp.Or(p.lookUp(request.Id), p.lobby.Describe(request.Id))
		var stopping bool
		if w := p.live[request.Id]; w != nil {
			stopping = w.row.Stage == rows.ParentProgress_STAGE_STOPPING || w.runs()[request.GetPiece()].GetOutcome() != wire.Outcome_OUTCOME_UNSPECIFIED
			job.Spec = p.lobby.WithScripts(w.spec, w.row.Ticket.GetArray())
		}
		if err := jobspec.CheckRestart(p.site, call, job, request, stopping); err != nil {
			return err
		}
	} else if err := p.checkBegun(request); err != nil {
		return err
	}
	return p.lobby.Signal(call, request, func() {
		if err := p.checkReach(request.Id); err != nil {
			p.env.Reply(call, nil, err)
		} else {
			p.env.Reply(call, &tuttiv1.SignalResponse{Job: p.summaryOf(request.Id)}, nil)
		}
	})
}

func (p host) Signal(id uint64, signal *tuttiv1.Signal, piece *int32) {
	w := p.live[id]
	w.addSignal(signal, piece)
	p.save(w)
	p.running.sendSignals(w)
}

// checkBegun refuses a signal for one piece whose script has yet to begin, and so could not take it.
func (p *Parent) checkBegun(request *tuttiv1.SignalRequest) error {
	w := p.live[request.Id]
	if w == nil || request.Piece == nil || !slices.Contains(w.unbegun(), int(*request.Piece)) {
		return nil
	}
	label := jobspec.PieceLabel(w.spec.Pieces, int(*request.Piece))
	if w.awaited(w.runs(), int(*request.Piece)) == nil || p.checkReach(w.id) != nil {
		return connect.Errorf(connect.CodeUnavailable, "it is not yet known whether %s of job %d has begun, so it has not been signalled", label, w.id)
	}
	return connect.Errorf(connect.CodeFailedPrecondition, "%s of job %d still waits for what it needs, so it has no process to signal", label, w.id)
}

// unbegun returns the pieces that have started, and whose scripts are not known to have had their cue.
func (w *workflow) unbegun() (pieces []int) {
	for piece, run := range w.runs() {
		waits := awaitsCue(run) || len(w.spec.Pieces[piece].Needs) > 0 && run.GetBegunAt() == 0
		if waits && run.GetStarted() != 0 && run.Outcome == wire.Outcome_OUTCOME_UNSPECIFIED {
			pieces = append(pieces, piece)
		}
	}
	return pieces
}

// addSignal follows the note of a signal, which is for every piece unless only names one.
func (w *workflow) addSignal(signal *tuttiv1.Signal, only *int32) {
	row := w.row
	if only != nil {
		row.History[len(row.History)-1].Text += " in " + jobspec.PieceLabel(w.spec.Pieces, int(*only))
		w.splitSignals()
	}
	missed := slices.DeleteFunc(w.unbegun(), func(piece int) bool { return signal.Restart || only != nil && piece != int(*only) })
	if len(missed) > 0 {
		row.History[len(row.History)-1].Text += ", but " + w.list(missed) + " had not begun"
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
