package batchjob

import (
	"tutti/internal/contract/tether"
	"tutti/internal/contract/wire"
)

// boards returns the ways to the bridge's replicas for a visit, which begin as any call does.
func (f *flight) boards(passage *wire.Passage) []tether.Dialer {
	return tether.Dialers(f.phone.addresses, f.phone.dialer.Config, &wire.PilotCall{Token: f.ticket.Token, Passage: passage})
}
