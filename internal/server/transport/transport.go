// Package transport carries envelopes between the processes of a site.
//
// Each pair that may talk keeps one TLS connection, used in both directions. An
// envelope's sender is the identity in that connection's certificate. Delivery is
// at most once, and envelopes for a peer that is out of reach are dropped: Raft
// and sessions repeat what matters.
package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"sync"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/pki"
	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
	"tutti/internal/upkeep/folder"
)

// Protocol is the ALPN name that tells a peer's connection from an API client's.
// Its number changes when processes of two versions can no longer talk.
const Protocol = "tutti-peer/3"

// Config describes one process's end of the network.
type Config struct {
	Site *site.Site
	// Credential says which process this is, and where the replicas listen.
	Credential *pki.Credential
	// Deliver is called on one goroutine for each peer. While it blocks, that
	// peer's connection is not read.
	Deliver func(from core.Addr, envelope *wire.Envelope)
	// HungUp follows a peer's last Deliver when its connection ends, unless another
	// has replaced it or the transport is closing.
	HungUp func(peer core.Addr)
	// Learned is called, on any goroutine, when Credential.Revoked has grown.
	Learned func()
	Log     *slog.Logger
}

// A Transport is safe for use by several goroutines.
type Transport struct {
	Config
	self core.Addr
	// links has an entry for each process that this one may talk to, and no other.
	links   map[core.Addr]*link
	ctx     context.Context
	cancel  context.CancelFunc
	dialers sync.WaitGroup
}

// New starts dialling those peers that do not dial this process.
func New(config Config) *Transport {
	t := &Transport{Config: config, self: config.Credential.Addr, links: map[core.Addr]*link{}}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	var replicas, agents []*link
	for _, peer := range folder.Addrs(config.Site) {
		if !dials(t.self, peer) && !dials(peer, t.self) {
			continue
		}
		l := &link{peer: peer, name: folder.Name(config.Site, peer)}
		if t.links[peer] = l; peer.Agent == 0 {
			replicas = append(replicas, l)
		} else {
			agents = append(agents, l)
		}
	}
	t.startPool(replicas)
	t.startPool(agents)
	for peer, l := range t.links {
		if dials(t.self, peer) {
			t.dialers.Go(func() { t.keepDialling(l) })
		}
	}
	return t
}

// dials reports whether from opens a connection to to. Agents dial their
// cluster's replicas, those dial the parent's, and within a group the higher
// number dials the lower. No other pair may talk.
func dials(from, to core.Addr) bool {
	switch {
	case to.Agent != 0:
		return false
	case from.Group == to.Group:
		return from.Agent != 0 || from.Replica > to.Replica
	default:
		return from.Agent == 0 && to.Group == core.ParentGroup
	}
}

// Send queues an envelope, or drops it. It never blocks.
func (t *Transport) Send(to core.Addr, envelope *wire.Envelope) {
	if l := t.links[to]; l != nil {
		l.send(envelope)
	}
}

// Accept serves a connection that has negotiated Protocol, until it ends.
func (t *Transport) Accept(conn *tls.Conn) {
	id, err := t.identify(conn)
	l := t.links[id.Addr]
	if err == nil && (id.IsUser() || l == nil || !dials(id.Addr, t.self)) {
		err = errors.New("its credential is not that of a process which dials this one")
	}
	if err == nil {
		_, err = conn.Write([]byte{welcome})
		err = errors.Join(err, detectDeath(conn.NetConn().(*net.TCPConn)))
	}
	if err != nil {
		t.Log.Warn("refused a peer", "identity", id, "from", conn.RemoteAddr(), "error", err)
		conn.Close()
		return
	}
	t.serve(l, conn)
}

// Close ends every connection. It gives what is queued a moment to leave, so
// that a leader which is stopping can hand over.
func (t *Transport) Close() {
	deadline := time.Now().Add(lingerFor)
	for _, l := range t.links {
		for l.sending() && time.Now().Before(deadline) {
			time.Sleep(time.Millisecond)
		}
	}
	t.cancel()
	t.dialers.Wait()
}
