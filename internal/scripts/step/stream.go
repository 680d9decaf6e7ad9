package step

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// After a cut, TCP may wait two minutes before it sends again. A stream does not wait for that, but moves to
// a new connection, or lane. It lies below TLS, and on its first lane it is plain TCP. The invariants:
//  1. Each way, a later lane has an offset, and then the stream's bytes from there on.
//  2. That offset is no more than TCP has delivered on the earlier lanes.
//  3. An end writes on one lane, and closes the earlier ones for writing. It reads each to its end.
//
// So whatever a second cut does to a move, every byte comes on some lane.
type stream struct {
	// Conn is a pipe, from which the lanes' bytes are read in order, and once each.
	net.Conn
	pipe net.Conn

	// feeding is held while a lane writes to the pipe.
	feeding sync.Mutex

	mu      sync.Mutex
	changed *sync.Cond
	// lanes are in order of age, and out is the one for writing.
	lanes    []*lane
	out      *lane
	received int64
	deadline time.Time
	// ended is why nothing more will be read. Once it is set, or a write has failed, the stream is stuck on its lanes.
	ended error
	stuck bool

	// writing guards the rest. Tail has the bytes from base on, which lane has had up to sent.
	writing    sync.Mutex
	lane       *lane
	tail       bytes.Buffer
	base, sent int64
}

type lane struct {
	*net.TCPConn
	// used says that the other end has written on it, and drained that it has been read to its end, which was err.
	used, drained bool
	err           error
}

// newStream returns one that has yet to read its first lane.
func newStream(conn *net.TCPConn) *stream {
	endure(conn)
	first := &lane{TCPConn: conn, used: true}
	s := &stream{lanes: []*lane{first}, out: first, lane: first}
	s.Conn, s.pipe = net.Pipe()
	s.changed = sync.NewCond(&s.mu)
	return s
}

// add takes a new lane, unless it is too late for that. A caller shows its ticket, and goes on writing where
// it was until the endpoint has used the lane. An endpoint, which has no ticket, moves at once.
func (s *stream) add(conn *net.TCPConn, ticket []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.stuck {
		conn.Close()
		return
	}
	endure(conn)
	l := &lane{TCPConn: conn}
	s.lanes = append(s.lanes, l)
	if ticket == nil {
		s.moveTo(l)
	} else {
		_, _ = conn.Write(ticket) // A new connection has room for it, and one that is broken cannot be read either.
	}
	go func() { s.drained(l, s.follow(l)) }()
}

// moveTo needs the stream locked.
func (s *stream) moveTo(l *lane) {
	at := slices.Index(s.lanes, l)
	if s.stuck || at <= slices.Index(s.lanes, s.out) {
		return
	}
	s.out = l
	_ = l.SetWriteDeadline(s.deadline) // One that is closed fails its first write.
	for _, earlier := range s.lanes[:at] {
		_ = earlier.CloseWrite() // That also ends a write that is waiting.
	}
	s.tidy()
	go s.Write(nil) //nolint:errcheck // A lane that cannot be written ends the stream.
}

// follow reads a later lane to its end.
func (s *stream) follow(l *lane) error {
	var offset int64
	if err := binary.Read(l, binary.BigEndian, &offset); err != nil {
		return err
	}
	s.mu.Lock()
	l.used = true
	s.moveTo(l)
	for s.received < offset && slices.ContainsFunc(s.lanes[:slices.Index(s.lanes, l)], func(earlier *lane) bool { return !earlier.drained }) {
		s.changed.Wait()
	}
	gap := s.received < offset || offset < 0
	s.mu.Unlock()
	if gap {
		return errors.New("the connection lost some of its data")
	}
	return s.feed(l, offset)
}

// feed passes on what is new in a lane's bytes, which begin at an offset.
func (s *stream) feed(lane io.Reader, offset int64) error {
	for buffer := make([]byte, Chunk); ; {
		n, err := lane.Read(buffer)
		s.feeding.Lock()
		if offset += int64(n); offset > s.received {
			_, _ = s.pipe.Write(buffer[n-int(offset-s.received) : n]) // It fails only once the stream has ended.
			s.mu.Lock()
			s.received = offset
			s.changed.Broadcast()
			s.mu.Unlock()
		}
		s.feeding.Unlock()
		if err != nil {
			return err
		}
	}
}

// drained ends the stream with the last lane that the other end has used, unless it may yet use a later one.
func (s *stream) drained(l *lane, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	l.drained, l.err = true, err
	s.changed.Broadcast()
	for _, last := range slices.Backward(s.lanes) {
		if !last.drained {
			break
		} else if last.used && s.ended == nil {
			s.ended, s.stuck = last.err, true
			s.pipe.Close()
		}
	}
	s.tidy()
}

// tidy drops the lanes that have no more use. The stream must be locked.
func (s *stream) tidy() {
	lastUsed := s.out
	for _, l := range s.lanes {
		if l.used {
			lastUsed = l
		}
	}
	s.lanes = slices.DeleteFunc(s.lanes, func(l *lane) bool {
		if !l.drained || l == s.out {
			return false
		}
		l.Close()
		return l != lastUsed
	})
}

func (s *stream) Read(data []byte) (int, error) {
	n, err := s.Conn.Read(data)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrClosedPipe) {
		s.mu.Lock()
		defer s.mu.Unlock()
		err = s.ended
	}
	return n, err
}

func (s *stream) Write(data []byte) (int, error) {
	s.writing.Lock()
	defer s.writing.Unlock()
	s.tail.Write(data)
	for {
		l := s.current()
		err := s.flush(l)
		s.mu.Lock()
		moved := s.out != l
		if err != nil && !moved {
			s.giveUpMoves()
		}
		s.mu.Unlock()
		if !moved && err != nil {
			return 0, err
		} else if !moved {
			return len(data), nil
		}
	}
}

func (s *stream) current() *lane {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.out
}

// flush sends the tail on a lane, and keeps what TCP has yet to deliver.
func (s *stream) flush(l *lane) error {
	if l != s.lane {
		s.lane, s.sent = l, s.base
		if err := binary.Write(l, binary.BigEndian, s.base); err != nil {
			return err
		}
	}
	n, err := l.Write(s.tail.Bytes()[s.sent-s.base:])
	s.sent += int64(n)
	if raw, closed := l.SyscallConn(); closed == nil {
		_ = raw.Control(func(fd uintptr) { // What a closed lane had is all kept.
			if queued, err := unix.IoctlGetInt(int(fd), unix.SIOCOUTQ); err == nil && s.sent-int64(queued) > s.base {
				s.base += int64(len(s.tail.Next(int(s.sent-s.base) - queued)))
			}
		})
	}
	return err
}

// giveUpMoves follows a failed write. A later lane must not keep alive a stream that has lost data. The stream must be locked.
func (s *stream) giveUpMoves() {
	s.stuck = true
	for _, later := range s.lanes[slices.Index(s.lanes, s.out)+1:] {
		later.Close()
	}
}

// Close leaves what has been written to the kernel.
func (s *stream) Close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.stuck = true; s.ended == nil {
		s.ended = net.ErrClosed
	}
	for _, l := range s.lanes {
		l.Close()
	}
	return s.Conn.Close()
}

func (s *stream) SetDeadline(t time.Time) error {
	return errors.Join(s.SetReadDeadline(t), s.SetWriteDeadline(t))
}

func (s *stream) SetWriteDeadline(t time.Time) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.deadline = t
	return s.out.SetWriteDeadline(t)
}
