package fleet

import "tutti/internal/contract/wire"

// A script's exit is foretold if its other nodes are slow to answer the roll call. That stops none of them.
// It is kept for the case that the script's machine says no more.

func (f *Fleet) hearExit(s *share, state *wire.ShareState) {
	if exit := state.Exit; exit != nil && s.row.Exit == nil && state.Stopped == 0 {
		s.row.Exit = dated(exit, int64(f.stopTime(s, &wire.ShareState{Stopped: exit.At})))
		s.row.Started = true
		f.saveShare(s)
	}
}

// takeExit stops waiting for the answers, and reports whether the run has a new fact to be judged by.
func (f *Fleet) takeExit(s *share) bool {
	exit := s.row.Exit
	if exit == nil || s.row.Stopped || s.hasLeft() {
		return false
	}
	s.row.Stopped, s.row.Unharmed = true, true
	f.noteStopAt(s, &wire.ShareState{Outcome: exit.Outcome, ExitCode: exit.ExitCode}, exit.At)
	return true
}
