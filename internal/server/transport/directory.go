package transport

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// This is a replica's part in bringing agents and relays together. An agent joins each replica
// once, and gets its key and its relays' addresses. Only relays then stay connected.

// MemberProtocol is the ALPN name under which agents dial relays, and agents that are not relays dial
// replicas. It lets a busy replica turn them away before it has done any work.
const MemberProtocol = Protocol + "-member"

const (
	// mostHandshakes is how many members a replica shakes hands with at a time.
	mostHandshakes = 512
	// mostVisitors is how many may stay connected because no relay serves them.
	mostVisitors = 16384
	// briefVisit is how long any more may stay.
	briefVisit = time.Second
	// maxAddress is more than any IP address and port take.
	maxAddress = 128
)

// An addressBook has where relays listen, by their numbers.
type addressBook struct {
	mu        sync.Mutex
	addresses map[int]string
}

// set reports whether the address is news.
func (b *addressBook) set(relay int, address string) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if address == "" || len(address) > maxAddress || b.addresses[relay] == address {
		return false
	}
	if b.addresses == nil {
		b.addresses = map[int]string{}
	}
	b.addresses[relay] = address
	return true
}

func (b *addressBook) get(relay int) string {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.addresses[relay]
}

func (b *addressBook) list(relays []int) (list []*wire.RelayAddress) {
	for _, relay := range relays {
		if address := b.get(relay); address != "" {
			list = append(list, &wire.RelayAddress{Agent: uint32(relay), Address: address})
		}
	}
	return list
}

// A crowd counts the members that a replica is dealing with.
type crowd struct{ shaking, visiting atomic.Int32 }

var errCrowded = errors.New("too many agents are joining at once, and this one will try again")

// Admit is a server's GetConfigForClient. When a whole cluster boots, it keeps room for
// users, replicas and relays.
func (t *Transport) Admit(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	if !slices.Contains(hello.SupportedProtos, MemberProtocol) {
		return nil, nil
	}
	context.AfterFunc(hello.Context(), func() { t.crowd.shaking.Add(-1) })
	if t.crowd.shaking.Add(1) > mostHandshakes {
		return nil, errCrowded
	}
	return nil, nil
}

// countVisit returns what ends a member's visit to a replica.
func (t *Transport) countVisit(conn *tls.Conn) (leave func()) {
	if t.crowd.visiting.Add(1) > mostVisitors {
		_ = conn.SetReadDeadline(time.Now().Add(briefVisit)) // It fails only if the visit is over.
	}
	return func() { t.crowd.visiting.Add(-1) }
}

// welcomeAgent answers a Join, and tells those of a block who are connected of a relay that has moved.
func (t *Transport) welcomeAgent(l *link, join *wire.Join) {
	block := t.cluster.BlockOf(l.peer.Agent)
	digest := sha256.Sum256(t.secret)
	directory := func(key []byte) *wire.Envelope {
		return wrapDirectory(&wire.Directory{
			Replica: uint32(t.self.Replica), Issuer: binary.BigEndian.Uint64(digest[:]), Relays: t.relays.list(block.Relays), Key: key,
		})
	}
	moved := block.IsRelay(l.peer.Agent) && t.relays.set(l.peer.Agent, join.Address)
	l.mu.Lock()
	// The key is read first, so that it cannot be of a generation that has revoked this connection's credential.
	if key := t.keyOf(l.peer); l.conn != nil && t.Credential.Revoked.Check(l.conn.id) == nil {
		l.enqueue(directory(key))
	}
	l.mu.Unlock()
	if moved {
		news := directory(nil)
		for agent := block.First; agent <= block.Last; agent++ {
			t.Send(t.agent(agent), news)
		}
	}
}

func wrapDirectory(d *wire.Directory) *wire.Envelope {
	return &wire.Envelope{Body: &wire.Envelope_Directory{Directory: d}}
}

func (t *Transport) agent(number int) core.Addr {
	return core.Addr{Peer: core.Peer{Group: t.self.Group, Agent: number}}
}
