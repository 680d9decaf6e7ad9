package tether

import (
	"bufio"
	"context"
	"net"
	"sync"
	"time"
)

// mostCalls bounds the calls that one caller may have at a board.
const mostCalls = 2048

// A Side is one of a tether's two ends.
type Side bool

// The sides.
const (
	VisitorSide Side = true
	HostSide    Side = false
)

// A Call is one end at a board.
type Call struct {
	Token string
	Side  Side
	// Caller names whoever it counts against.
	Caller string
	Conn   net.Conn
	// In has what follows the token.
	In *bufio.Reader
	// Bulk is its passage's. Such a call ends once Check, which may be nil, fails.
	Bulk  bool
	Check func() error

	other *Call
	// spoke is closed once it has answered its welcome, or left.
	spoke chan struct{}
}

// A Board joins the two calls that have one token. It keeps nothing of what they say, so a
// slow end holds up only the other. The zero value is ready.
type Board struct {
	mu      sync.Mutex
	waiting map[place]*Call
	counts  map[string]int
}

type place struct {
	token string
	side  Side
	bulk  bool
}

// Serve returns, and closes the connection, once either end has gone.
func (b *Board) Serve(c *Call) {
	defer c.Conn.Close()
	defer b.leave(c)
	c.spoke = make(chan struct{})
	answered := sync.OnceFunc(func() { close(c.spoke) })
	defer answered()
	other, admitted := b.enter(c)
	if !admitted {
		return
	}
	_ = c.Conn.SetDeadline(time.Now().Add(Patience)) // It fails only once reading does.
	// An end says nothing before its welcome, and what this one says is copied only after both.
	if other != nil {
		for _, end := range []*Call{c, other} {
			_, _ = end.Conn.Write([]byte{1}) // The copy fails too.
		}
	}
	if !c.awaitWord() {
		return
	}
	answered()
	if other = b.otherOf(c); other != nil && c.Bulk {
		<-other.spoke
		splice(other.Conn, c.Conn, c.Check)
	} else if other != nil {
		Relay(other.Conn, c)
	}
}

// TurnAway serves a call from abroad whose other end will not come. The board plays that end, and closes with nothing said.
func (b *Board) TurnAway(c *Call) {
	dial := Dialer(func(context.Context) (net.Conn, error) {
		own, served := net.Pipe()
		go b.Serve(&Call{Token: c.Token, Side: !c.Side, Caller: c.Caller, Conn: served, In: bufio.NewReader(served)})
		return own, nil
	})
	go func() {
		if conn, err := Abroad(context.Background(), []Dialer{dial}); err == nil {
			conn.Close()
		}
	}()
	b.Serve(c)
}

// Relay copies what a call says. It has a patience of its own, since both ends may vanish.
func Relay(to net.Conn, from *Call) {
	for buffer := make([]byte, largestFrame); ; {
		deadline := time.Now().Add(Patience)
		_, _ = from.Conn.SetReadDeadline(deadline), to.SetWriteDeadline(deadline)
		n, err := from.In.Read(buffer)
		if _, failed := to.Write(buffer[:n]); err != nil || failed != nil {
			return
		}
	}
}

// enter returns the call that was waiting for c, if one was.
func (b *Board) enter(c *Call) (other *Call, admitted bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.counts == nil {
		b.waiting, b.counts = map[place]*Call{}, map[string]int{}
	}
	if b.counts[c.Caller]++; b.counts[c.Caller] > mostCalls {
		return nil, false
	}
	opposite := place{c.Token, !c.Side, c.Bulk}
	if other = b.waiting[opposite]; other == nil {
		b.waiting[place{c.Token, c.Side, c.Bulk}] = c
		return nil, true
	}
	delete(b.waiting, opposite)
	c.other, other.other = other, c
	return other, true
}

func (b *Board) otherOf(c *Call) *Call {
	b.mu.Lock()
	defer b.mu.Unlock()
	return c.other
}

func (b *Board) leave(c *Call) {
	b.mu.Lock()
	if b.counts[c.Caller]--; b.counts[c.Caller] == 0 {
		delete(b.counts, c.Caller)
	}
	if own := (place{c.Token, c.Side, c.Bulk}); b.waiting[own] == c {
		delete(b.waiting, own)
	}
	other := c.other
	b.mu.Unlock()
	if other != nil {
		other.Conn.Close()
	}
}
