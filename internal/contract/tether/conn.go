// Package tether joins a visitor to a node, when each can dial a cluster's replicas but not the other.
//
// Both call a replica's [Board] with one token, and the board copies bytes between them. The ends
// number what they send, so when that replica fails they meet at another, and lose nothing.
// Between sites, replicas [Forward] both calls to one board.
package tether

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"net"
	"sync"
	"time"
)

const (
	// window is the most that one end may have written, and the other not have read. A tunnel's must fill a long path.
	window, wideWindow = 2 << 20, 32 << 20
	// largestFrame keeps a slow link from seeming silent.
	largestFrame = 64 << 10
	// An end speaks at least every beat, and gives up a replica through which it has heard nothing for silence.
	beat, silence = time.Second, 4 * time.Second
	// farewell is how long Close waits to hear that the other end has all.
	farewell = time.Second
	// last is the length of the frame that ends a stream, and abort that of one that makes it fail.
	last, abort = math.MaxUint32, largestFrame + 1
)

var errFraming = errors.New("the other end broke the protocol")

// A Conn is one end of a tether. Its invariants:
//  1. out has what was written here and not yet read there, which begins at taken.
//  2. Neither out nor in is longer than the window, so frames can always be read, however slow the reader.
type Conn struct {
	mu      sync.Mutex
	changed *sync.Cond

	window int
	out    bytes.Buffer
	taken  uint64
	in     bytes.Buffer
	read   uint64

	// closed is set by Close, and ended once the other end has closed.
	closed, ended bool
	// lost is why the ends could not meet again.
	lost error
	// parted is when the last meeting failed, or zero during one.
	parted time.Time
	// over is closed when no more will be carried.
	over chan struct{}
}

// A header comes before each frame's bytes.
type header struct {
	Read   uint64
	Length uint32
}

func newConn(window int) *Conn {
	c := &Conn{window: window, over: make(chan struct{})}
	c.changed = sync.NewCond(&c.mu)
	return c
}

func (c *Conn) update(change func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	change()
	c.changed.Broadcast()
}

func (c *Conn) stopped() bool { return c.closed || c.ended || c.lost != nil }

// Apart returns for how long the ends have been trying to meet again, or zero.
func (c *Conn) Apart() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.parted.IsZero() {
		return 0
	}
	return time.Since(c.parted)
}

// Read returns io.EOF after all that the other end wrote before it closed.
func (c *Conn) Read(data []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.in.Len() == 0 && !c.stopped() {
		c.changed.Wait()
	}
	switch {
	case c.closed:
		return 0, net.ErrClosed
	case c.in.Len() == 0 && !c.ended:
		return 0, c.lost
	}
	n, err := c.in.Read(data)
	c.read += uint64(n)
	c.changed.Broadcast()
	return n, err
}

// Write waits while the other end is a window behind.
func (c *Conn) Write(data []byte) (written int, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for written < len(data) {
		if c.stopped() {
			return written, net.ErrClosed
		}
		if n := min(len(data)-written, c.window-c.out.Len()); n > 0 {
			c.out.Write(data[written : written+n])
			written += n
			c.changed.Broadcast()
		} else {
			c.changed.Wait()
		}
	}
	return written, nil
}

// Close sends what is left. It waits only briefly, and the rest goes on in the background.
func (c *Conn) Close() error {
	c.update(func() { c.closed = true })
	select {
	case <-c.over:
	case <-time.After(farewell):
	}
	return nil
}

// Wait returns once no more will be carried. A process that exits sooner may cut the stream short.
func (c *Conn) Wait() { <-c.over }

// carry uses one meeting, until it fails or both ends have said their last.
func (c *Conn) carry(ctx context.Context, wire net.Conn) error {
	defer wire.Close()
	defer context.AfterFunc(ctx, func() { wire.Close() })()
	in := bufio.NewReaderSize(patientReader{wire}, largestFrame)
	next, err := c.resume(wire, in)
	if errors.Is(err, errFraming) {
		// The other end's own counts may fit, and it would then call again for ever. It hangs up once it has read this.
		_, _ = wire.Write(header{Length: abort}.appendTo(nil))
		defer time.AfterFunc(silence, func() { wire.Close() }).Stop()
		_, _ = io.Copy(io.Discard, in)
	}
	if err != nil {
		return err
	}
	s := &sender{Conn: c, next: next}
	sent := make(chan struct{})
	go func() {
		defer close(sent)
		s.run(wire)
	}()
	if err = c.receive(in); err != nil {
		c.update(func() { s.cut = true })
		wire.Close()
	}
	_ = wire.SetWriteDeadline(time.Now().Add(farewell)) // It fails only once writing does.
	<-sent
	return err
}

// resume has each end say how much it has had, and returns where to go on from.
func (c *Conn) resume(wire io.Writer, in io.Reader) (next uint64, err error) {
	c.mu.Lock()
	had := c.read + uint64(c.in.Len())
	c.mu.Unlock()
	if err := errors.Join(binary.Write(wire, binary.BigEndian, had), binary.Read(in, binary.BigEndian, &next)); err != nil {
		return 0, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if next < c.taken || next > c.taken+uint64(c.out.Len()) {
		return 0, errFraming
	}
	return next, nil
}

// receive returns nil at the other end's last frame.
func (c *Conn) receive(in io.Reader) error {
	for buffer := make([]byte, largestFrame); ; {
		var h header
		if err := binary.Read(in, binary.BigEndian, &h); err != nil {
			return err
		}
		if h.Length == last {
			c.update(func() { c.ended = true })
			return nil
		}
		if h.Length > largestFrame {
			return errFraming
		}
		_, err := io.ReadFull(in, buffer[:h.Length])
		if err == nil {
			c.update(func() { err = c.take(h.Read, buffer[:h.Length]) })
		}
		if err != nil {
			return err
		}
	}
}

func (c *Conn) take(read uint64, data []byte) error {
	if read < c.taken || read > c.taken+uint64(c.out.Len()) || c.in.Len()+len(data) > c.window {
		return errFraming
	}
	c.out.Next(int(read - c.taken))
	c.taken = read
	c.in.Write(data)
	return nil
}

// A patientReader fails after a silence.
type patientReader struct{ net.Conn }

func (r patientReader) Read(data []byte) (int, error) {
	_ = r.SetReadDeadline(time.Now().Add(silence)) // It fails only once reading does.
	return r.Conn.Read(data)
}
