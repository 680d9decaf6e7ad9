package batchjob

import (
	"context"
	"net"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/tether"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/pilot"
	"tutti/internal/scripts/tunnel"
)

// boards returns the ways to the bridge's replicas for a visit, which begin as any call does.
func (f *flight) boards(passage *wire.Passage) []tether.Dialer {
	ways := func(passOn bool) (all []tether.Dialer) {
		hello := &wire.PilotCall{Token: f.ticket.Token, Passage: passage, PassOn: passOn}
		for replica := range f.ticket.Addresses {
			all = append(all, tether.Saying(hello, func(ctx context.Context) (net.Conn, error) { return f.phone.dial(ctx, replica) }))
		}
		return all
	}
	if passage.Abroad { // Only the leader lets those through.
		return append(ways(false), ways(true)...)
	}
	return ways(false)
}

// deliverLastWords keeps the job's nodes until the tunnels are empty. A script that was stopped may have nobody left to hear it.
func (f *flight) deliverLastWords() {
	if state := f.scripts.state; pilot.ByItself(state.GetOutcome()) && !state.Killed && f.deliversUntil == 0 {
		<-f.scripts.DrainTunnels()
	}
}

// withUndelivered adds to the state of a script that has completed what its tunnels still have.
// The first time, it begins their last delivery, for which the bridge leaves the pilot its job.
func (f *flight) withUndelivered(state *wire.ShareState) *wire.ShareState {
	if !tunnel.Completed(state) || f.scripts == nil || len(f.scripts.order.GetSetting().GetMeeting().GetSites()) == 0 {
		return state
	}
	if f.deliversUntil == 0 {
		f.deliversUntil = core.Never // Slurm ends the job at its limit.
		drained := f.scripts.DrainTunnels()
		go func() {
			<-drained
			f.post(f.stopDelivering)
		}()
	}
	state = proto.CloneOf(state)
	state.Undelivered = f.scripts.Undelivered(f.scripts.order.Share)
	return state
}

func (f *flight) stopDelivering() {
	if f.Now() < f.deliversUntil {
		f.deliversUntil = f.Now()
		f.pilot.Recall()
	}
}
