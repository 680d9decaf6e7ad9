package replica_test

import (
	"testing"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// A noteTaker stands in for the agent, as a relay that counts replies.
type noteTaker struct{ notes int }

func (n *noteTaker) Advance() (core.Time, error) { return core.Never, nil }

func (n *noteTaker) Deliver(_ core.Addr, envelope *wire.Envelope) {
	if envelope.GetRelayed().GetNoted() {
		n.notes++
	}
}

func TestAFollowerTellsARelayThatItIsHeard(t *testing.T) {
	g, relay := running(t, 3), &noteTaker{}
	g.machines[0].core = relay
	call := &wire.Relayed{Callers: []uint32{1}, Noted: true}
	g.machines[0].Send(addrOf(g.followers()[0].number), &wire.Envelope{Body: &wire.Envelope_Relayed{Relayed: call}})
	g.await(10*time.Millisecond, "a reply", func() bool { return relay.notes == 1 })
}
