package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/netip"
	"sync"

	"golang.org/x/sync/semaphore"

	"tutti/internal/contract/wire"
)

// An agentPort is where a relay or an arbiter takes other agents' connections. The kernel picks
// the port, so no site need set one aside, and the replicas tell the others of it.
type agentPort struct {
	mu       sync.Mutex
	listener *net.TCPListener
}

// listenAsBefore lets the others find an agent that has restarted, even while there is no replica to tell them.
func (t *Transport) listenAsBefore() {
	if address, err := netip.ParseAddrPort(t.relays.get(t.self.Agent)); t.port != nil && err == nil {
		t.port.mu.Lock()
		defer t.port.mu.Unlock()
		_ = t.listen(net.TCPAddrFromAddrPort(address)) // If that is taken, it listens once it has reached a replica.
	}
}

// listenBeside returns the agent's address, which is the one from which it has first reached a replica, or had before.
func (t *Transport) listenBeside(conn *tls.Conn) string {
	t.port.mu.Lock()
	defer t.port.mu.Unlock()
	if t.port.listener == nil {
		local := *conn.LocalAddr().(*net.TCPAddr)
		local.Port = 0
		if err := t.listen(&local); err != nil {
			t.Log.Warn("cannot listen for other agents", "error", err)
			return ""
		}
	}
	return t.port.listener.Addr().String()
}

// listen is for a port that is locked.
func (t *Transport) listen(address *net.TCPAddr) error {
	listener, err := net.ListenTCP("tcp", address)
	if err != nil {
		return err
	}
	t.Log.Info("listening for other agents", "address", listener.Addr())
	context.AfterFunc(t.ctx, func() { listener.Close() })
	t.port.listener = listener
	go t.acceptMembers(listener)
	return nil
}

func (t *Transport) acceptMembers(listener net.Listener) {
	config := t.Credential.ServerTLS()
	config.NextProtos = []string{MemberProtocol}
	// Whoever can reach the port must not be able to take all the agent's descriptors.
	strangers := semaphore.NewWeighted(int64(t.district.Last - t.district.First + 1))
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
	relays := t.relays.list(t.listeners(t.self.Agent))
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
