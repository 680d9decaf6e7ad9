package transport

import (
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"
	"sync"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// This is a replica's part in bringing agents and relays together. An agent joins each replica
// once, and gets its key and its relays' addresses. Only relays then stay connected.

// MemberProtocol is the ALPN name under which agents dial relays, and agents that are not relays dial
// replicas. It lets a busy replica turn them away before it has done any work.
const MemberProtocol = Protocol + "-member"

// maxAddress is more than any IP address and port take.
const maxAddress = 128

// An addressBook has where relays and arbiters listen, by their numbers.
type addressBook struct {
	mu        sync.Mutex
	addresses map[int]string
	// keep, if it is set, is given them all after each change.
	keep func(map[int]string)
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
	if b.addresses[relay] = address; b.keep != nil {
		b.keep(maps.Clone(b.addresses))
	}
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

// listeners returns the agents whose addresses one needs, or passes on: its block's relays and its district's arbiters.
func (t *Transport) listeners(agent int) []int {
	all := t.cluster.DistrictOf(agent).Arbiters
	if t.cluster.Relayed() {
		all = append(all, t.cluster.BlockOf(agent).Relays...)
	}
	slices.Sort(all)
	return slices.Compact(all)
}

func (t *Transport) listens(agent int) bool { return slices.Contains(t.listeners(agent), agent) }

// welcomeAgent answers a Join, and tells those of a district who are connected of a relay or arbiter that has moved.
func (t *Transport) welcomeAgent(l *link, join *wire.Join) {
	known := t.listeners(l.peer.Agent)
	digest := sha256.Sum256(t.secret)
	directory := func(key []byte) *wire.Envelope {
		return wrapDirectory(&wire.Directory{
			Replica: uint32(t.self.Replica), Issuer: binary.BigEndian.Uint64(digest[:]), Relays: t.relays.list(known), Key: key,
		})
	}
	moved := slices.Contains(known, l.peer.Agent) && t.relays.set(l.peer.Agent, join.Address)
	l.mu.Lock()
	// The key is read first, so that it cannot be of a generation that has revoked this connection's credential.
	if key := t.keyOf(l.peer); l.conn != nil && t.Credential.Revoked.Check(l.conn.id) == nil {
		l.enqueue(directory(key))
	}
	l.mu.Unlock()
	if moved {
		news, district := directory(nil), t.cluster.DistrictOf(l.peer.Agent)
		for agent := district.First; agent <= district.Last; agent++ {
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
