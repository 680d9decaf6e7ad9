package parent

import (
	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// signal is never parked, for the same reason as update.
func (p *Parent) signal(call *core.Call, request *tuttiv1.SignalRequest) error {
	err := p.lobby.Signal(call, request, func(id uint64, signal *tuttiv1.Signal) {
		w := p.live[id]
		w.row.Signals = jobspec.WithSignal(w.row.Signals, signal)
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

// sendSignals gives the attempt's signals to each child that has not had them all in this session.
func (r *runner) sendSignals(w *workflow) {
	for _, pt := range w.parts {
		if count := w.row.Signals.GetCount(); pt.link.open && pt.signalled < count {
			pt.signalled = count
			signals := &wire.SignalPart{Job: w.id, Attempt: w.row.Attempt, Signals: w.row.Signals}
			r.send(pt.link, &wire.ToChild{Body: &wire.ToChild_Signal{Signal: signals}})
		}
	}
}
