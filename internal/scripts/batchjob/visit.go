package batchjob

import (
	"tutti/internal/contract/tether"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/pilot"
)

// boards returns the ways to the bridge's replicas for a visit, which begin as any call does.
func (f *flight) boards(passage *wire.Passage) []tether.Dialer {
	return tether.Dialers(f.phone.addresses, f.phone.dialer.Config, &wire.PilotCall{Token: f.ticket.Token, Passage: passage})
}

// deliverLastWords keeps the job's nodes until the tunnels are empty. A script that was stopped may have nobody left to hear it.
func (f *flight) deliverLastWords() {
	if state := f.scripts.state; pilot.ByItself(state.GetOutcome()) && !state.Killed {
		f.scripts.DrainTunnels()
	}
}
