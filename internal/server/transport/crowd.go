package transport

import (
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// This bounds what a replica spends on connections when a whole cluster boots.

const (
	// mostMute is how many connections may have yet to send the first message of TLS.
	mostMute = 512
	// mostHandshakes is how many members a replica shakes hands with at a time.
	mostHandshakes = 768
	// mostVisitors is how many may stay connected because no relay serves them.
	mostVisitors = 16384
	// briefVisit is how long any more may stay.
	briefVisit = time.Second
	// storeFiles is more than a store keeps open.
	storeFiles = 1280
)

// A crowd counts those whom a replica is dealing with.
type crowd struct {
	shaking, visiting atomic.Int32

	mu sync.Mutex
	// mute has the connections that have said nothing, oldest first, and places finds them in it.
	// One that has ended stays until it is pushed out.
	mute   list.List
	places map[net.Conn]*list.Element
}

var errCrowded = errors.New("too many agents are joining at once, and this one will try again")

// Guard wraps the listener of a server that uses Admit. When too many connections are mute, it
// closes the oldest. To stop accepting instead would let a few idle ones shut everybody out.
func (t *Transport) Guard(listener net.Listener) net.Listener {
	return guardedListener{listener, &t.crowd}
}

type guardedListener struct {
	net.Listener
	crowd *crowd
}

func (g guardedListener) Accept() (net.Conn, error) {
	conn, err := g.Listener.Accept()
	for ; err == nil && inReserve(conn); conn, err = g.Listener.Accept() {
		conn.Close()
		if oldest := g.crowd.takeOldest(); oldest != nil {
			oldest.Close()
		}
	}
	if err != nil {
		return nil, err
	}
	if oldest := g.crowd.noteMute(conn); oldest != nil {
		oldest.Close()
	}
	return conn, nil
}

// inReserve reports whether a connection has one of the highest descriptors that the process may have.
// The kernel gives the lowest that is free, so those are left for the store, which must not run out.
func inReserve(conn net.Conn) (reserved bool) {
	var limit syscall.Rlimit
	raw, err := conn.(syscall.Conn).SyscallConn()
	if err == nil && syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) == nil {
		_ = raw.Control(func(fd uintptr) { reserved = uint64(fd) >= limit.Cur-min(limit.Cur/4, storeFiles) })
	}
	return reserved
}

// noteMute returns the connection that must make room for a new one, or nil.
func (c *crowd) noteMute(conn net.Conn) net.Conn {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.places == nil {
		c.places = map[net.Conn]*list.Element{}
	}
	c.places[conn] = c.mute.PushBack(conn)
	if c.mute.Len() <= mostMute {
		return nil
	}
	return c.dropOldest()
}

// takeOldest returns the connection that has been mute for longest, or nil.
func (c *crowd) takeOldest() net.Conn {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.mute.Len() == 0 {
		return nil
	}
	return c.dropOldest()
}

func (c *crowd) dropOldest() net.Conn {
	oldest := c.mute.Remove(c.mute.Front()).(net.Conn)
	delete(c.places, oldest)
	return oldest
}

func (c *crowd) noteHello(conn net.Conn) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if place := c.places[conn]; place != nil {
		c.mute.Remove(place)
		delete(c.places, conn)
	}
}

// Admit is a server's GetConfigForClient. It keeps room for users, replicas and relays.
func (t *Transport) Admit(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	t.crowd.noteHello(hello.Conn)
	if err := otherRelease(hello.SupportedProtos); err != nil {
		return nil, err
	}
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
