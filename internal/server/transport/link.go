package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

const (
	// maxQueued bounds the envelopes that wait for one peer.
	maxQueued = 4096
	// deadAfter is how long a peer's kernel may leave data or a probe unanswered.
	deadAfter = 3 * time.Second
	// lingerFor bounds how long Close waits for envelopes to be written.
	lingerFor = 100 * time.Millisecond
)

// A link is the way to one peer.
type link struct {
	peer core.Addr
	name string
	pool pool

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
	end context.CancelCauseFunc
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
	if _, err := t.identify(c.Conn); err != nil {
		return err
	}
	if l.conn != nil {
		l.conn.end(nil)
	}
	l.conn, l.queue = c, nil
	l.tell(t.Credential.Revoked.All())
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

// serve makes conn the link's connection, and reads it until it ends.
func (t *Transport) serve(l *link, conn *tls.Conn) {
	ctx, end := context.WithCancelCause(t.ctx)
	// Closing the socket itself spares a farewell to a peer that may be stuck.
	context.AfterFunc(ctx, func() { conn.NetConn().Close() })
	c := &connection{conn, end}
	if err := t.attach(l, c); err != nil {
		end(err)
		return
	}
	t.Log.Info("connected", "peer", l.name)
	end(t.read(l, conn))
	if l.detach(c) && t.ctx.Err() == nil {
		t.HungUp(l.peer)
		t.Log.Warn("disconnected", "peer", l.name, "error", context.Cause(ctx))
	}
}

// detectDeath has the kernel watch the connection, which costs this process
// nothing however many agents are idle.
func detectDeath(conn *net.TCPConn) error {
	raw, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(fd uintptr) {
		err = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(deadAfter.Milliseconds()))
	})
	return errors.Join(controlErr, err,
		conn.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second}))
}
