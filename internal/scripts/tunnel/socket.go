package tunnel

import (
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
)

// A socket tells its reader of every reset. The kernel tells only the first call, and if that is a write, reads find a clean end.
type socket struct {
	conn *net.TCPConn
	// writing guards wasReset.
	writing  sync.Mutex
	wasReset bool
	// spoke is set once the script has written something.
	spoke atomic.Bool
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
	if n > 0 {
		s.spoke.Store(true)
	}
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
