package tunnel

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/libp2p/go-yamux/v5"
	"golang.org/x/sync/semaphore"

	"tutti/internal/contract/tether"
)

const (
	// A connection's window begins at 256 kB, and grows while its reader keeps up. All of a piece's may grow by mostGrowth together.
	// Yamux renews a window only by halves, so it must be well over twice what the path holds.
	widestWindow, mostGrowth = 128 << 20, 256 << 20
	// forEver stands for yamux's timeouts, since the tether waits out an outage.
	forEver = 100 * 365 * 24 * time.Hour
)

// A session is one tunnel, which has the connections from one piece to another.
type session struct {
	*yamux.Session
	line *line
	// farScript ends with the script at the other end.
	farScript context.Context
	handover  *handover
}

// newSession calls cut when the session ends.
func (e *End) newSession(conn *tether.Conn, cut func(), calling bool) *session {
	config, begin := yamux.DefaultConfig(), yamux.Server
	config.EnableKeepAlive, config.ConnectionWriteTimeout, config.LogOutput = false, forEver, io.Discard
	config.AcceptBacklog, config.MaxIncomingStreams, config.MaxStreamWindowSize = mostConnections, 2*mostConnections, widestWindow
	config.ReadBufSize = 0 // The line decides when the next frame is read.
	if calling {
		begin, config.MaxIncomingStreams = yamux.Client, 1 // Nobody would read any but the one for ends.
	}
	s := &session{line: &line{Conn: conn}, handover: newHandover()}
	if e.service {
		s.line.beforeClose = func() { s.handover.await(e.running, conn.Wait) }
	}
	open, shut := context.WithCancel(context.Background())
	unread := &growth{}
	unread.waiting, unread.settle = context.WithCancel(open)
	s.line.newest.Store(unread)
	defer unread.settle()
	s.Session, _ = begin(s.line, config, func() (yamux.MemoryManager, error) { // The configuration is sound.
		g := &growth{budget: e.memory}
		if g.waiting, g.settle = context.WithCancel(open); !calling {
			s.line.newest.Store(g)
		}
		return g, nil
	})
	e.exchangeEnds(s, calling)
	e.mu.Lock()
	defer e.mu.Unlock()
	e.sessions[s] = true
	go func() {
		<-s.CloseChan()
		shut()
		s.Close() // It waits for the tether's farewell.
		cut()
		e.mu.Lock()
		defer e.mu.Unlock()
		delete(e.sessions, s)
	}()
	return s
}

func (s *session) accept() (*yamux.Stream, error) {
	stream, err := s.AcceptStream()
	if err == nil {
		s.line.newest.Load().settle()
	}
	return stream, err
}

// leave returns once the far end has all that the session was given, or that is over. Unlike a ping,
// this word queues behind every frame, and it is the far end that closes, when it has read that far.
func (s *session) leave() {
	_ = s.GoAway() // It fails only if the session has.
	<-s.CloseChan()
	s.Close()
}

// A line is a tether as a net.Conn, with no addresses and no deadlines.
type line struct {
	*tether.Conn
	// newest belongs to the stream that came last.
	newest atomic.Pointer[growth]
	// beforeClose may be nil.
	beforeClose func()
}

// Close is the answer for which a far end that is leaving waits.
func (l *line) Close() error {
	if l.beforeClose != nil {
		l.beforeClose()
	}
	return l.Conn.Close()
}

// Read waits until every stream has been accepted or refused. Yamux drops those that still wait when their session ends.
func (l *line) Read(data []byte) (int, error) {
	if g := l.newest.Load(); g != nil {
		<-g.waiting.Done()
	}
	return l.Conn.Read(data)
}

func (*line) LocalAddr() net.Addr              { return nil }
func (*line) RemoteAddr() net.Addr             { return nil }
func (*line) SetDeadline(time.Time) error      { return nil }
func (*line) SetReadDeadline(time.Time) error  { return nil }
func (*line) SetWriteDeadline(time.Time) error { return nil }

// A growth is what one stream's window has gained.
type growth struct {
	budget *semaphore.Weighted
	taken  atomic.Int64
	// waiting ends once the stream is accepted or gone.
	waiting context.Context
	settle  context.CancelFunc
}

var errNoRoom = errors.New("the piece's windows are at their limit")

func (g *growth) ReserveMemory(size int, priority uint8) error {
	const firstWindow = 255
	if priority == firstWindow {
		return nil
	} else if !g.budget.TryAcquire(int64(size)) {
		return errNoRoom
	}
	g.taken.Add(int64(size))
	return nil
}

func (*growth) ReleaseMemory(int) {}

func (g *growth) Done() {
	g.settle()
	g.budget.Release(g.taken.Swap(0))
}

// join copies both ways. An end of one way is passed on as that, and a failure as a reset, so that no reader takes a part for the whole.
func (e *End) join(conn *net.TCPConn, stream *yamux.Stream, arrived io.Reader) {
	_ = conn.SetLinger(0) // If this process dies, that too is a reset.
	script := &socket{conn: conn}
	received, done := context.WithCancel(e.running)
	defer done()
	go func() {
		defer done()
		err := pump(script, arrived)
		if _, deaf := errors.AsType[*net.OpError](err); err == nil {
			_ = conn.CloseWrite() // Reading fails too.
		} else if !deaf { // Otherwise what the script wrote before it left is still to be read.
			reset(conn)
		}
	}()
	if err := pump(stream, script); err != nil && !errors.Is(err, yamux.ErrStreamReset) {
		_ = stream.Reset() // It fails only if the session has.
	} else {
		_ = stream.CloseWrite() // As above.
	}
	if e.service {
		// Stuck in a write that nobody is left to take, it would never read the rest, for which its sender waits.
		go func() { _ = pump(io.Discard, conn) }() // It ends with the connection.
	}
	<-received.Done()
	_ = stream.Reset()     // It does nothing to one that both sides have closed.
	_ = conn.SetLinger(-1) // It fails if it has been reset.
	conn.Close()
}

// A socket tells its reader of every reset. The kernel tells only the first call, and if that is a write, reads find a clean end.
type socket struct {
	conn *net.TCPConn
	// writing guards wasReset.
	writing  sync.Mutex
	wasReset bool
}

func (s *socket) Write(data []byte) (int, error) {
	s.writing.Lock()
	defer s.writing.Unlock()
	n, err := s.conn.Write(data)
	s.wasReset = s.wasReset || errors.Is(err, syscall.ECONNRESET)
	return n, err
}

func (s *socket) Read(data []byte) (int, error) {
	n, err := s.conn.Read(data)
	if !errors.Is(err, io.EOF) || s.connected() {
		return n, err
	}
	s.writing.Lock() // No write can wait now.
	defer s.writing.Unlock()
	if s.wasReset {
		err = syscall.ECONNRESET
	}
	return n, err
}

func (s *socket) connected() (is bool) {
	if raw, err := s.conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // It fails only if it is closed.
			_, err := syscall.Getpeername(int(fd))
			is = err == nil
		})
	}
	return is
}

// pump is io.Copy with a buffer that grows while reads fill it, since most connections say little.
func pump(to io.Writer, from io.Reader) error {
	for buffer := make([]byte, 4<<10); ; {
		n, err := from.Read(buffer)
		if _, err := to.Write(buffer[:n]); err != nil && n > 0 {
			return err
		}
		switch {
		case err == io.EOF: // A reset may wrap the tether's own.
			return nil
		case err != nil:
			return err
		case n == len(buffer) && n < 256<<10:
			buffer = make([]byte, 4*n)
		}
	}
}

func reset(conn *net.TCPConn) {
	_ = conn.SetLinger(0) // It fails only if it is closed.
	conn.Close()
}
