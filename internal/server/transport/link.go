package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"tutti/internal/contract/core"
	"tutti/internal/contract/pki"
	"tutti/internal/contract/wire"
)

const (
	// maxQueued bounds the envelopes that wait for one peer.
	maxQueued = 4096
	// deadAfter is how long a peer's kernel may leave data or a probe unanswered.
	deadAfter = 3 * time.Second
	// The kernel probes a connection that has been idle for probeIdle. In a cluster with relays, where
	// each agent has spare ones that are always idle, it waits for spareIdle. An agent with work tests its arbiters by itself.
	probeIdle   = time.Second
	spareIdle   = 30 * time.Second
	arbiterIdle = 10 * time.Minute
	// lingerFor bounds how long Close waits for envelopes to be written.
	lingerFor = 100 * time.Millisecond
)

// A link is the way to one peer.
type link struct {
	peer core.Addr
	pool pool
	// nudge wakes the link's dialler, if this process has one.
	nudge chan struct{}
	// keys are those shared with a peer beyond relays, once there are any.
	keys *atomic.Pointer[sharedKeys]

	mu sync.Mutex
	// conn is nil while the peer is out of reach, and queue is then empty.
	conn *connection
	// A writer swaps queue for spare, which is its own until it has finished.
	queue, spare []*wire.Envelope
	// busy means that the link is in its pool, or that a writer has it.
	busy bool
}

type connection struct {
	*tls.Conn
	id pki.Identity
	// visit marks one between a replica and an agent that is no relay. Its end is no news.
	visit bool
	ctx   context.Context
	end   context.CancelCauseFunc
}

func (l *link) send(envelope *wire.Envelope) {
	l.mu.Lock()
	defer l.mu.Unlock()
	room := maxQueued
	if envelope.GetDetour() != nil {
		// Copies for thousands of agents must not crowd out Raft's messages.
		room /= 2
	}
	if l.conn != nil && len(l.queue) < room {
		l.enqueue(envelope)
	}
}

func (l *link) enqueue(envelope *wire.Envelope) {
	l.queue = append(l.queue, envelope)
	if !l.busy {
		l.busy = true
		l.pool <- l
	}
}

// current returns the link's connection, or nil.
func (l *link) current() *connection {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.conn
}

func (l *link) sending() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.busy
}

// attach ends the link's connection, if it has one, in favour of c. The lock keeps
// a revocation from slipping between what it checks and sends, and Spread.
func (t *Transport) attach(l *link, c *connection) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if err := t.Credential.Revoked.Check(c.id); err != nil {
		return err
	}
	if l.conn != nil {
		l.conn.end(nil)
	}
	l.conn, l.queue = c, nil
	t.tell(l, t.Credential.Revoked.All())
	if placement := t.ownPlacement(l.peer); placement != nil {
		l.enqueue(placement)
	}
	switch {
	case t.self.Agent == 0:
	case l.peer.Agent == 0:
		l.enqueue(t.join(c.Conn))
	case t.isRelay():
		t.tellDirectory(l)
	}
	return nil
}

// detach reports whether c was still the link's connection.
func (l *link) detach(c *connection) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.conn != c {
		return false
	}
	l.conn, l.queue = nil, nil
	return true
}

// serve makes c the link's connection, and reads it until it ends.
func (t *Transport) serve(l *link, c *connection) {
	c.ctx, c.end = context.WithCancelCause(t.ctx)
	// Closing the socket itself spares a farewell to a peer that may be stuck.
	context.AfterFunc(c.ctx, func() { c.NetConn().Close() })
	if err := t.attach(l, c); err != nil {
		c.end(err)
		return
	}
	if !c.visit {
		t.Log.Info("connected", "peer", t.name(l))
	}
	c.end(t.read(l, c))
	if l.detach(c) && t.ctx.Err() == nil && !c.visit {
		t.HungUp(l.peer)
		if t.Gone != nil && t.self.Agent == 0 && l.peer.Peer == t.self.Peer {
			go t.knock(l)
		}
		t.Log.Warn("disconnected", "peer", t.name(l), "error", context.Cause(c.ctx))
	}
}

// detectDeath has the kernel watch the connection, which costs this process
// nothing however many agents are idle.
func (t *Transport) detectDeath(l *link, conn *net.TCPConn) error {
	raw, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(fd uintptr) {
		err = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(deadAfter.Milliseconds()))
	})
	idle := probeIdle
	if t.self.Agent != 0 && l.peer.Agent != 0 && !t.relaysFor(t.self.Agent, l.peer.Agent) && !t.relaysFor(l.peer.Agent, t.self.Agent) {
		idle = arbiterIdle
	} else if t.self.Agent+l.peer.Agent != 0 && t.cluster.Relayed() {
		idle = spareIdle
	}
	return errors.Join(controlErr, err,
		conn.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: idle, Interval: time.Second}))
}
