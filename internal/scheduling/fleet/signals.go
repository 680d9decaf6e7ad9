package fleet

import (
	"slices"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// Signal passes users' signals on to the processes of a run, even in its grace. Repeating it
// changes nothing, and an agent that is out of touch is told when it returns.
func (f *Fleet) Signal(id RunID, signals *wire.Signals) {
	r := f.runs[id]
	if r == nil || r.Status.Ended != 0 || signals.GetCount() <= r.row.Signals.GetCount() {
		return
	}
	if slices.ContainsFunc(jobspec.SignalsAfter(signals, r.row.Signals.GetCount()), (*tuttiv1.Signal).GetRestart) {
		f.restartByOwner(r)
	}
	r.row.Signals, f.revise(r).Signals = signals, signals.Count
	f.forShares(r, urgent, f.sendSignals)
}

// Signals returns those that a run has been given, or nil.
func (f *Fleet) Signals(id RunID) *wire.Signals {
	if r := f.runs[id]; r != nil {
		return r.row.Signals
	}
	return nil
}

// Deaf reports whether a run began in format 3 or earlier, which had neither signals nor fences.
func (f *Fleet) Deaf(id RunID) bool {
	r := f.runs[id]
	return r != nil && r.row.Fence == 0 && !f.env.Faultless()
}

func (f *Fleet) sendSignals(s *share) {
	if r := s.run; r.row.Signals != nil && r.script != nil && s.mayStart() && !s.row.Kept {
		order := &wire.SignalShare{Share: s.row.Id, Signals: s.signals()}
		f.send(s.agent, &wire.ToAgent{Body: &wire.ToAgent_Signal{Signal: order}})
	}
}
