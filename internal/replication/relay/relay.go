// Package relay lets a leader keep sessions with very many agents. It does no I/O,
// and is deterministic.
//
// A cluster's agents are divided into blocks, and three agents of each block are its
// relays. A [Hub] on the leader sends each block's segments in one envelope, and a relay
// hands them out. The [Member] on each agent answers by the same way. In place of a
// heartbeat for each session, a relay passes on one beat, and gathers the answers.
//
// Relays are not trusted, and keep nothing that matters:
//  1. Sessions run from end to end. The transport vouches for the writer of each segment
//     and answer, and a session ignores whatever is repeated or stale.
//  2. An agent counts as alive only as of a beat that it answered, or a segment that it
//     echoed, and only if all that it had sent by then has arrived.
//  3. Whoever gets no answer by one relay tries the others, and last the direct way. So
//     only an agent's own silence, for [Timeout], ends its session.
//
// The one thing that an agent takes on a relay's word is that a beat renews its short fences.
package relay

import (
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

const (
	// beatPeriod is the time between a block's beats.
	beatPeriod = Timeout / 2
	// Timeout is how long a session lasts without proof that its agent is alive.
	Timeout = 3 * time.Second
	// mostParcels bounds an envelope.
	mostParcels = 256
)

// A Network is a process's view of its machine, with detours.
type Network interface {
	Mono() core.Time
	Random() uint64
	Send(to core.Addr, envelope *wire.Envelope)
}

// Receipt is what a session made of a segment.
type Receipt struct {
	// Fresh says that it belongs to an open session, and was sent after all earlier ones.
	Fresh bool
	// Proof is zero until the peer is known to have opened that session too. It is then the
	// latest time at which the peer was alive, with all that it had sent delivered.
	Proof core.Time
	// Received counts the segments that have been delivered.
	Received uint64
}

// Sessions is this process's end of the sessions that go through relays.
type Sessions interface {
	// Take is given each segment that arrives.
	Take(from core.Addr, segment *wire.Segment) Receipt
	// Resend says that the way to a peer has changed, so what was sent may have been lost.
	Resend(peer core.Peer)
	// Greet begins a session with an agent, and Drop ends one.
	Greet(agent core.Peer)
	Drop(agent core.Peer)
	// InSession reports whether an agent has a session with the leader of a term, and if
	// so the highest number that has yet to be acknowledged in it, or zero.
	InSession(term uint64) (owed uint64, ok bool)
}

func wrap(r *wire.Relayed) *wire.Envelope {
	return &wire.Envelope{Body: &wire.Envelope_Relayed{Relayed: r}}
}

func agentAddr(group, agent int) core.Addr {
	return core.Addr{Peer: core.Peer{Group: group, Agent: agent}}
}

// after returns the relay that comes some places after via, which need not be one of them.
func after(relays []int, via, places int) int {
	if places == 0 {
		return via
	}
	return relays[(slices.Index(relays, via)+places)%len(relays)]
}
