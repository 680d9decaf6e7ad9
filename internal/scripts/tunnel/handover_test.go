package tunnel

import (
	"context"
	"io"
	"net"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"tutti/internal/contract/tether"
)

func TestEveryWaitForAHandoverEnds(t *testing.T) {
	for event, want := range map[string]time.Duration{
		"nothing": earliness, "a read": time.Minute + earliness, "the last read": time.Minute, "the script's end": time.Minute, "the line's end": time.Minute,
	} {
		synctest.Test(t, func(t *testing.T) {
			h, began := newHandover(), time.Now()
			running, stop := context.WithCancel(t.Context())
			defer stop()
			line, cut := context.WithCancel(t.Context())
			defer cut()
			time.AfterFunc(time.Minute, map[string]func(){
				"nothing": func() {}, "a read": func() { h.reads.Add(1) }, "the last read": h.owe(), "the script's end": stop, "the line's end": cut,
			}[event])
			h.await(running, func() { <-line.Done() })
			if took := time.Since(began); took < want || took > want+2*time.Second {
				t.Errorf("with %s it took %v", event, took)
			}
		})
	}
}

// callService returns a completed script's end, and its tunnel to a service.
func callService(t *testing.T, address string) (*End, *session) { return callScript(t, address, true) }

func callScript(t *testing.T, address string, service bool) (*End, *session) {
	near, far := newEnds(t)
	far.service, far.own = service, address
	go func() {
		if conn, err := tether.Lasting(far.life, far.boards(nil), far.boards(nil)); err == nil {
			_, _ = conn.Write([]byte{1}) // The session fails too.
			far.serve(far.newSession(conn, func() {}, false))
		}
	}()
	s, err := (&mouth{End: near}).open()
	if err != nil {
		t.Fatal(err)
	}
	return near, s
}

// The service never listens.
func TestASenderLeavesAServiceForWhichNoBytesWait(t *testing.T) {
	near, s := callService(t, "no address")
	for _, use := range []func(net.Conn){func(empty net.Conn) { empty.Close() }, func(net.Conn) {}} { // The second is left unfinished.
		stream, err := s.OpenStream(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		use(stream)
	}
	left := make(chan struct{})
	go func() {
		near.Close()
		close(left)
	}()
	select {
	case <-left:
	case <-time.After(time.Minute):
		t.Error("it waits")
	}
}

func TestAServiceWithAShortQueueGetsAllOfABurst(t *testing.T) {
	const connections, queue = 200, 50
	service := listen(t)
	raw, _ := service.SyscallConn()                                          // It is open.
	_ = raw.Control(func(fd uintptr) { _ = syscall.Listen(int(fd), queue) }) // As above.
	near, s := callService(t, service.Addr().String())
	for range connections {
		stream, err := s.OpenStream(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		_, _ = stream.Write([]byte{1}) // The count shows a failure.
		stream.Close()
	}
	go near.Close()
	_ = service.SetDeadline(time.Now().Add(time.Minute)) // It is open.
	for heard := 0; heard < connections; time.Sleep(5 * time.Millisecond) {
		conn, err := service.Accept()
		if err != nil {
			t.Fatalf("after %d of %d: %v", heard, connections, err)
		}
		n, _ := io.Copy(io.Discard, conn) // The count shows a failure.
		heard += int(n)
		conn.Close()
	}
}

// afterDeparture returns a script's connection from a sender that has written so many bytes to it, and gone.
func afterDeparture(t *testing.T, size int, service bool) net.Conn {
	script := listen(t)
	near, s := callScript(t, script.Addr().String(), service)
	stream, err := s.OpenStream(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	near.stop() // So the far end takes all in at once.
	if _, err := stream.Write(make([]byte, size)); err != nil {
		t.Fatal(err)
	}
	_ = stream.CloseWrite() // The count shows a failure.
	_ = stream.Reset()      // As above.
	go near.Close()
	conn, err := script.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return conn
}

func TestAServiceWhoseAnswersNobodyTakesGetsAllOfASendersBytes(t *testing.T) {
	const size = 32 << 20
	conn := afterDeparture(t, size, true)
	_ = conn.SetDeadline(time.Now().Add(time.Minute)) // It is open.
	if _, err := conn.Write(make([]byte, 2*size)); err != nil {
		t.Fatal(err)
	}
	if n, err := io.Copy(io.Discard, conn); n != size || err != nil {
		t.Errorf("it has read %d bytes: %v", n, err)
	}
}

func TestAnOrdinaryScriptsWritesToAReaderThatHasGoneDoNotSucceed(t *testing.T) {
	const size = 32 << 20
	conn := afterDeparture(t, size, false)
	_ = conn.SetDeadline(time.Now().Add(3 * time.Second)) // It is open.
	if n, err := conn.Write(make([]byte, 2*size)); err == nil {
		t.Errorf("%d bytes were taken, and thrown away", n)
	}
}
