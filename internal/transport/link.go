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

	"tutti/internal/core"
	"tutti/internal/wire"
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
	// current is nil while the peer is out of reach.
	current atomic.Pointer[connection]
}

func (l *link) sending() bool {
	c := l.current.Load()
	return c != nil && c.unwritten.Load() > 0
}

// A connection queues envelopes for the goroutine that writes them.
type connection struct {
	end context.CancelCauseFunc
	// wake is signalled when queue stops being empty.
	wake chan struct{}
	// unwritten counts the envelopes that are queued or being written.
	unwritten atomic.Int32

	mu    sync.Mutex
	queue []*wire.Envelope
}

func (c *connection) send(envelope *wire.Envelope) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.unwritten.Load() >= maxQueued {
		return
	}
	c.unwritten.Add(1)
	if c.queue = append(c.queue, envelope); len(c.queue) == 1 {
		select {
		case c.wake <- struct{}{}:
		default:
		}
	}
}

// serve makes conn the link's connection, and returns when it has ended.
func (t *Transport) serve(l *link, conn *tls.Conn) {
	ctx, end := context.WithCancelCause(t.ctx)
	// Closing the socket itself spares a farewell to a peer that may be stuck.
	context.AfterFunc(ctx, func() { conn.NetConn().Close() })
	c := &connection{end: end, wake: make(chan struct{}, 1)}
	if old := l.current.Swap(c); old != nil {
		old.end(nil)
	}
	t.Log.Info("connected", "peer", l.name)
	go func() { end(t.write(ctx, c, conn)) }()
	end(t.read(l, conn))
	if l.current.CompareAndSwap(c, nil) && t.ctx.Err() == nil {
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
