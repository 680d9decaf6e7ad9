package step

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"tutti/internal/contract/wire"
)

// A forwarder only starts a step sooner. It may stall at any time, and no node behind it could then learn that the
// caller had gone. So each call for tasks soon moves to a direct connection. Until then both ends keep all that they
// write. Each writes that again on the new connection, and passes over what it has already read.

const (
	// mostKept is how much an end writes before it waits for the move. Half of that, either way, has the caller move at once.
	mostKept = 1 << 20
	// moveGap spreads the handshakes of a step's moves.
	moveGap = 2 * time.Millisecond
)

// A Call is one end of a connection that moves once. One goroutine may read it.
type Call struct {
	name string
	// first is the forwarded connection. Direct is set before moved is closed.
	first, direct resumed
	moved, closed chan struct{}
	// busy is closed once much has passed, and stuck once no move can come.
	busy     chan struct{}
	noteBusy func()
	stuck    <-chan struct{}
	// mu orders the move, the close, and a writer's giving up on the move, which sets stays.
	mu    sync.Mutex
	stays bool

	// received counts what was read from first, until that has been passed over.
	received int64

	writing sync.Mutex
	kept    []byte
}

func newCall(name string, conn net.Conn, link *Link, stuck <-chan struct{}) *Call {
	c := &Call{
		name: name, first: resumed{conn, link.Rest()}, stuck: stuck,
		moved: make(chan struct{}), closed: make(chan struct{}), busy: make(chan struct{}),
	}
	c.noteBusy = sync.OnceFunc(func() { close(c.busy) })
	return c
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

// hasMoved follows an error on the first connection. It waits for a move that is under way, since
// the caller closes that connection as soon as it has its answer.
func (c *Call) hasMoved() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return isClosed(c.moved)
}

func (c *Call) Read(data []byte) (int, error) {
	if !isClosed(c.moved) {
		n, err := c.first.Read(data)
		if c.received += int64(n); c.received > mostKept/2 {
			c.noteBusy()
		}
		if n > 0 {
			return n, nil // An error comes again.
		} else if !c.hasMoved() {
			return 0, err
		}
	}
	if _, err := io.CopyN(io.Discard, c.direct, c.received); err != nil {
		return 0, err
	}
	c.received = 0
	return c.direct.Read(data)
}

func (c *Call) Write(data []byte) (int, error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	if len(c.kept) > mostKept {
		select {
		case <-c.moved:
		case <-c.closed:
		case <-c.stuck:
			c.mu.Lock()
			c.stays = true
			c.mu.Unlock()
		}
	}
	if !isClosed(c.moved) {
		if !c.stays {
			c.kept = append(c.kept, data...)
		}
		if len(c.kept) > mostKept/2 {
			c.noteBusy()
		}
		if _, err := c.first.Write(data); err != nil && !c.hasMoved() {
			return 0, err
		}
		return len(data), nil
	}
	if kept := c.kept; kept != nil {
		c.kept = nil
		if _, err := c.direct.Write(kept); err != nil {
			return 0, err
		}
	}
	return c.direct.Write(data)
}

// move reports whether there was still a use for the direct connection. If so, taken comes before anything else is written on it.
// The first stays open, since the other end may not have moved yet.
func (c *Call) move(conn net.Conn, link *Link, taken func()) bool {
	c.mu.Lock()
	useful := !c.stays && !isClosed(c.moved) && !isClosed(c.closed)
	if useful {
		taken()
		c.direct = resumed{conn, link.Rest()}
		close(c.moved)
	}
	c.mu.Unlock()
	if useful {
		_ = c.first.SetDeadline(time.Now()) // One that is closed has nobody waiting on it.
		_, _ = c.Write(nil)                 // As in Link.Send.
	}
	return useful
}

// Close does not wait for a forwarder, which may have stalled.
func (c *Call) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if isClosed(c.closed) {
		return nil
	}
	close(c.closed)
	go c.first.Close()
	if isClosed(c.moved) {
		return c.direct.Close()
	}
	return nil
}

// connectForwarded is connect through a forwarder. A supervisor whose answer comes too late gets no launch.
func (s *taskSet) connectForwarded(ctx context.Context) error {
	errand := s.errand()
	errand.Call, errand.Launch = rand.Text(), nil // The forwarder has that.
	conn, link, _, err := s.via.ask(ctx, s.way, errand)
	if err != nil {
		return err
	}
	s.call = newCall(errand.Call, conn, link, nil)
	s.link, s.close = NewLink(s.call, s.call), s.call.Close
	return nil
}

// moveAfter moves a call that lasts for so long, or is busy sooner.
func (s *taskSet) moveAfter(wait time.Duration) {
	c := s.call
	select {
	case <-c.closed:
		return
	case <-c.busy:
	case <-time.After(wait):
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	go func() {
		select {
		case <-c.closed:
			cancel()
		case <-ctx.Done():
		}
	}()
	for ; ctx.Err() == nil; time.Sleep(notice) {
		conn, link, err := s.dial(ctx, 0)
		if err != nil {
			continue
		}
		if _, err := ask(ctx, conn, link, &wire.Errand{Body: &wire.Errand_Move{Move: true}, Call: c.name}); err == nil && c.move(conn, link, func() {}) {
			c.first.Close()
			return
		}
		conn.Close()
	}
}

// Calls has an endpoint's calls that may yet move.
type Calls struct{ byName sync.Map }

// Take answers a call for tasks that will move, and returns it. Ctx ends when the endpoint closes. The caller must call done.
func (all *Calls) Take(ctx context.Context, name string, conn net.Conn, link *Link) (_ *Call, done func()) {
	c := newCall(name, conn, link, ctx.Done())
	all.byName.Store(name, c)
	link.Send(&wire.Reception{})
	return c, func() {
		all.byName.Delete(name)
		_, _ = c.Write(nil) // What it has kept may have yet to be written again.
		c.Close()
	}
}

// Move makes a connection that of a call, and returns once the call has ended.
func (all *Calls) Move(name string, conn net.Conn, link *Link) error {
	found, _ := all.byName.Load(name)
	c, _ := found.(*Call)
	if c == nil || !c.move(conn, link, func() { link.Send(&wire.Reception{}) }) {
		return errors.New("the call has ended")
	}
	<-c.closed
	return nil
}
