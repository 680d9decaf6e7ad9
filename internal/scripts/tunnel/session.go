package tunnel

import (
	"context"
	"errors"
	"io"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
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
	line  *line
	notes notes
	// progress counts the times that the script has taken some of any stream.
	progress atomic.Int64

	// mu is held while a stream is opened, so that no note on it comes too soon.
	mu          sync.Mutex
	connections map[uint32]*connection
}

// newSession calls cut when the session ends.
func (e *End) newSession(conn *tether.Conn, cut func(), calling bool) *session {
	config, begin := yamux.DefaultConfig(), yamux.Server
	config.EnableKeepAlive, config.ConnectionWriteTimeout, config.LogOutput = false, forEver, io.Discard
	config.AcceptBacklog, config.MaxIncomingStreams, config.MaxStreamWindowSize = mostConnections, 2*mostConnections, widestWindow
	config.ReadBufSize = 0 // The line decides when the next frame is read.
	if calling {
		begin, config.MaxIncomingStreams = yamux.Client, 1 // Nobody would read any but the one for notes.
	}
	s := &session{line: &line{Conn: conn}, connections: map[uint32]*connection{}}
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
	e.exchangeNotes(s, calling)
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

func (s *session) accept() (*connection, error) {
	stream, err := s.AcceptStream()
	if err != nil {
		return nil, err
	}
	defer s.line.newest.Load().settle()
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.add(stream), nil
}

func (s *session) open(ctx context.Context) (*connection, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	stream, err := s.OpenStream(ctx)
	if err != nil {
		return nil, err
	}
	return s.add(stream), nil
}

func (s *session) add(stream *yamux.Stream) *connection {
	c := &connection{session: s, stream: stream, lastByte: newNoted(s.notes.hearing), receipt: newNoted(s.notes.hearing)}
	s.connections[stream.StreamID()] = c
	return c
}

// remove comes once nothing more is wanted of the far end.
func (s *session) remove(c *connection) {
	c.lastByte.take(false)
	c.receipt.take(false)
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.connections, c.stream.StreamID())
}

// connection returns nil for one that has been removed.
func (s *session) connection(id uint32) *connection {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.connections[id]
}

func (s *session) allConnections() []*connection {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Values(s.connections))
}

// leave returns once the far end has all that the session was given, or that is over. Unlike a ping,
// this word queues behind every frame, and it is the far end that closes, when it has read that far.
func (s *session) leave() {
	s.notes.finish()
	_ = s.GoAway() // It fails only if the session has.
	<-s.CloseChan()
	s.Close()
}

// A line is a tether as a net.Conn, with no addresses and no deadlines.
type line struct {
	*tether.Conn
	// newest belongs to the stream that came last.
	newest atomic.Pointer[growth]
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
