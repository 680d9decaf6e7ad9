package tunnel

import (
	"bufio"
	"context"
	"io"
	"net"
	"testing"
	"time"

	"tutti/internal/contract/tether"
	"tutti/internal/contract/wire"
)

func listen(t *testing.T) *net.TCPListener {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	return listener
}

// newEnds returns those of two completed scripts, and the way to a board that joins them.
func newEnds(t *testing.T) (near, far *End) {
	var board tether.Board
	end := func(side tether.Side) *End {
		listener := listen(t)
		go func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				go board.Serve(&tether.Call{Side: side, Conn: conn, In: bufio.NewReader(conn)})
			}
		}()
		e := NewEnd(&wire.StartShare{Task: &wire.Task{}, Setting: &wire.Setting{Meeting: &wire.Meeting{}}}, func(*wire.Passage) []tether.Dialer {
			return []tether.Dialer{func(context.Context) (net.Conn, error) { return net.Dial("tcp", listener.Addr().String()) }}
		}, &record{})
		e.completed.Store(true)
		t.Cleanup(e.finish)
		return e
	}
	return end(tether.VisitorSide), end(tether.HostSide)
}

// The script has ended before its connections are taken, and the far end is slow to accept their streams.
func TestAnEndClosesOnlyOnceTheFarOneHasEverything(t *testing.T) {
	const connections, size = 50, 1000
	near, far := newEnds(t)
	port := listen(t)
	for range connections {
		conn, err := net.Dial("tcp", port.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		_, _ = conn.Write(make([]byte, size)) // The count shows a failure.
		conn.Close()
	}
	near.stop()
	near.Lead(1, port, io.NopCloser(nil))
	closed := make(chan struct{})
	go func() {
		near.Close()
		close(closed)
	}()
	conn, err := tether.Lasting(far.life, far.boards(nil), far.boards(nil))
	if err != nil {
		t.Fatal(err)
	}
	_, _ = conn.Write([]byte{1}) // The session fails too.
	s := far.newSession(conn, func() {}, false)
	time.Sleep(300 * time.Millisecond)
	var streams []io.Reader
	for c, err := s.accept(); err == nil; c, err = s.accept() {
		streams = append(streams, &arrivals{stream: c.stream})
		go func() {
			<-c.lastByte.Done()
			c.confirm(true)
		}()
	}
	<-closed
	if n, err := io.Copy(io.Discard, io.MultiReader(streams...)); n != connections*size || err != nil {
		t.Errorf("%d of %d bytes arrived, and then %v", n, connections*size, err)
	}
}
