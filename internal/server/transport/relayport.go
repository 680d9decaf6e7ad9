package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"

	"golang.org/x/sync/semaphore"

	"tutti/internal/contract/wire"
)

// A relayPort is where a relay takes its block's connections. The kernel picks the
// port, so no site need set one aside, and the replicas tell the block of it.
type relayPort struct {
	mu       sync.Mutex
	listener net.Listener
}

// listenBeside returns the relay's address. It first listens on the one from which it has reached a replica.
func (t *Transport) listenBeside(conn *tls.Conn) string {
	port := t.member.relay
	port.mu.Lock()
	defer port.mu.Unlock()
	if port.listener == nil {
		local := *conn.LocalAddr().(*net.TCPAddr)
		local.Port = 0
		listener, err := net.ListenTCP("tcp", &local)
		if err != nil {
			t.Log.Warn("cannot listen as a relay", "error", err)
			return ""
		}
		t.Log.Info("listening as a relay", "address", listener.Addr())
		context.AfterFunc(t.ctx, func() { listener.Close() })
		port.listener = listener
		go t.acceptMembers(listener)
	}
	return port.listener.Addr().String()
}

func (t *Transport) acceptMembers(listener net.Listener) {
	config := t.Credential.ServerTLS()
	config.NextProtos = []string{MemberProtocol}
	// Whoever can reach the port must not be able to take all the agent's descriptors.
	strangers := semaphore.NewWeighted(int64(t.cluster.BlockSize()))
	for strangers.Acquire(t.ctx, 1) == nil {
		raw, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			strangers.Release(1)
			t.rest(refusedPause, nil)
			continue
		}
		go func() {
			defer raw.Close()
			ctx, cancel := context.WithTimeout(t.ctx, handshakeTimeout)
			conn := tls.Server(raw, config)
			err := conn.HandshakeContext(ctx)
			cancel()
			strangers.Release(1)
			if err == nil {
				t.Accept(conn)
			}
		}()
	}
}

// directories returns what a relay knows of each replica, without its own keys.
func (t *Transport) directories() (all []*wire.Envelope) {
	m := t.member
	relays := t.relays.list(m.block.Relays)
	m.mu.Lock()
	defer m.mu.Unlock()
	for replica, issuer := range m.issuers {
		all = append(all, wrapDirectory(&wire.Directory{Replica: uint32(replica), Issuer: issuer, Relays: relays}))
	}
	return all
}

// passOnDirectory tells a relay's block of a relay that has moved, or a replica that has a new credential.
func (t *Transport) passOnDirectory() {
	for agent := t.member.block.First; agent <= t.member.block.Last; agent++ {
		if l := t.links[t.agent(agent)]; l != nil {
			l.mu.Lock()
			t.tellDirectory(l)
			l.mu.Unlock()
		}
	}
}

// tellDirectory is for a link that is locked, so that an older one cannot overtake a newer.
func (t *Transport) tellDirectory(l *link) {
	if l.conn != nil && len(l.queue) < maxQueued {
		for _, directory := range t.directories() {
			l.enqueue(directory)
		}
	}
}
