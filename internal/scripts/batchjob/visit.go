package batchjob

import (
	"tutti/internal/contract/tether"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/pilot"
)

// boards returns the ways to the bridge's replicas for a visit, which begin as any call does.
func (f *flight) boards(passage *wire.Passage) []tether.Dialer {
	ways := func(passOn bool) []tether.Dialer {
		return tether.Dialers(f.phone.addresses, f.phone.dialer.Config, &wire.PilotCall{Token: f.ticket.Token, Passage: passage, PassOn: passOn})
	}
	if passage.Abroad { // Only the leader lets those through.
		return append(ways(false), ways(true)...)
	}
	return ways(false)
}

// deliverLastWords keeps the job's nodes until the tunnels are empty. A script that was stopped may have nobody left to hear it.
func (f *flight) deliverLastWords() {
	if state := f.scripts.state; pilot.ByItself(state.GetOutcome()) && !state.Killed {
		f.scripts.DrainTunnels()
	}
}
