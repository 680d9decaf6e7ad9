package tunnel

import (
	"context"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"tutti/internal/contract/tether"
)

// A record is that of a script with one far piece.
type record struct{ owed, lost, stopped atomic.Bool }

func (r *record) Owe(_ int32, owed bool) { r.owed.Store(owed) }
func (r *record) Lose(int32)             { r.lost.Store(true) }
func (r *record) Counted()               {}
func (r *record) Stopped() bool          { return r.stopped.Load() }

// A pair is a sender's end and a reader's.
type pair struct {
	*testing.T
	near, far *End
	port      *net.TCPListener
}

// newPair returns one whose reader is at an address.
func newPair(t *testing.T, address string, service bool, patience time.Duration) *pair {
	p := &pair{T: t, port: listen(t)}
	p.near, p.far = newEnds(t)
	p.far.service, p.far.own, p.far.patience = service, address, patience
	go func() {
		if conn, err := tether.Lasting(p.far.life, p.far.boards(nil), p.far.boards(nil)); err == nil {
			_, _ = conn.Write([]byte{1}) // The session fails too.
			p.far.serve(0, p.far.newSession(conn, func() {}, false))
		}
	}()
	p.near.Lead(1, p.port, io.NopCloser(nil))
	return p
}

// send has the sender write so many bytes to a new connection.
func (p *pair) send(size int) *net.TCPConn {
	conn, err := net.Dial("tcp", p.port.Addr().String())
	if err != nil {
		p.Fatal(err)
	}
	p.Cleanup(func() { conn.Close() })
	if _, err := conn.Write(make([]byte, size)); err != nil {
		p.Fatal(err)
	}
	return conn.(*net.TCPConn)
}

func (p *pair) accept(reader *net.TCPListener) net.Conn {
	_ = reader.SetDeadline(time.Now().Add(time.Minute)) // It is open.
	conn, err := reader.Accept()
	if err != nil {
		p.Fatal(err)
	}
	p.Cleanup(func() { conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(time.Minute)) // As above.
	return conn
}

func (p *pair) await(what string, done func() bool) {
	p.Helper()
	for since := time.Now(); !done(); time.Sleep(time.Millisecond) {
		if time.Since(since) > time.Minute {
			p.Fatal("it waits in vain for", what)
		}
	}
}

func (p *pair) senders() *record { return p.near.debts.record.(*record) }

// end ends the sender's script, waits for its tunnel, and checks what its record says.
func (p *pair) end(lost bool) {
	p.Helper()
	go p.near.Close()
	p.await("the sender's end", func() bool { return p.near.life.Err() != nil })
	if r := p.senders(); r.lost.Load() != lost || r.owed.Load() {
		p.Errorf("lost is %v, and owed is %v", r.lost.Load(), r.owed.Load())
	}
}

// The service never listens.
func TestASenderLeavesAServiceForWhichNoBytesWait(t *testing.T) {
	p := newPair(t, "no address", true, earliness)
	p.send(0).Close()
	p.await("the tunnel", p.near.inTouch)
	p.near.mu.Lock()
	for s := range p.near.sessions {
		if _, err := s.OpenStream(t.Context()); err != nil { // This one is left unfinished.
			t.Error(err)
		}
	}
	p.near.mu.Unlock()
	p.end(false)
}

func TestTheWaitForAReaderBeginsAgainAtEachRead(t *testing.T) {
	for event, want := range map[string]time.Duration{"nothing": earliness, "a read": time.Minute + earliness, "the line's end": time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			hearing, cut := context.WithCancel(t.Context())
			defer cut()
			s, began := &session{line: &line{Conn: &tether.Conn{}}, notes: notes{hearing: hearing}}, time.Now()
			time.AfterFunc(time.Minute, map[string]func(){"nothing": func() {}, "a read": func() { s.progress.Add(1) }, "the line's end": cut}[event])
			s.awaitReader(earliness)
			if took := time.Since(began); took < want || took > want+2*time.Second {
				t.Errorf("with %s it took %v", event, took)
			}
		})
	}
}

func TestBytesForAScriptThatNeverListensAreRecordedAsLost(t *testing.T) {
	for _, service := range []bool{false, true} {
		p := newPair(t, "no address", service, 50*time.Millisecond)
		p.send(1).Close()
		p.end(true)
	}
}

func TestBytesThatAScriptNeverReadsAreRecordedAsLost(t *testing.T) {
	p := newPair(t, listen(t).Addr().String(), true, 300*time.Millisecond)
	p.send(1 << 20).Close()
	p.end(true)
}

func TestAScriptThatIsResetWhileItHoldsItsConnectionOwesNothing(t *testing.T) {
	p := newPair(t, "no address", true, 50*time.Millisecond)
	if _, err := p.send(1).Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("it has read %v", err)
	}
	p.end(false)
}

func TestBytesThatWaitForAListenerAreOwed(t *testing.T) {
	p := newPair(t, "no address", true, earliness)
	p.send(1).Close()
	p.await("the debt", p.senders().owed.Load)
	p.await("the tunnel", p.near.inTouch)
	p.far.Close()
	p.end(true)
}

func TestWhatAReaderLeavesIsLostOnlyIfItWasStopped(t *testing.T) {
	for _, stopped := range []bool{false, true} {
		reader := listen(t)
		p := newPair(t, reader.Addr().String(), true, earliness)
		p.far.debts.record.(*record).stopped.Store(stopped)
		p.send(1 << 20).Close()
		p.await("the debt", p.senders().owed.Load)
		p.accept(reader).Close()
		p.end(stopped)
	}
}

// A script that exits with an answer unread resets its connection.
func TestASendersResetComesAfterItsBytes(t *testing.T) {
	const size = 200_000
	reader := listen(t)
	p := newPair(t, reader.Addr().String(), true, earliness)
	conn := p.send(size)
	p.await("the bytes to leave the script", func() bool { info := infoOf(conn); return info.Notsent_bytes+info.Unacked == 0 })
	reset(conn)
	p.await("the debt", p.senders().owed.Load)
	if n, err := io.Copy(io.Discard, p.accept(reader)); n != size || !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("it has read %d bytes: %v", n, err)
	}
	p.end(false)
}

func TestAServiceWithAShortQueueGetsAllOfABurst(t *testing.T) {
	const connections, queue = 200, 50
	service := listen(t)
	raw, _ := service.SyscallConn()                                          // It is open.
	_ = raw.Control(func(fd uintptr) { _ = syscall.Listen(int(fd), queue) }) // As above.
	p := newPair(t, service.Addr().String(), true, earliness)
	for range connections {
		p.send(1).Close()
	}
	go p.near.Close()
	for heard := 0; heard < connections; time.Sleep(5 * time.Millisecond) {
		conn := p.accept(service)
		n, _ := io.Copy(io.Discard, conn) // The count shows a failure.
		heard += int(n)
		conn.Close()
	}
	p.end(false)
}

// afterDeparture returns a script's connection from a sender that has written so many bytes to it, and gone.
func afterDeparture(t *testing.T, size int, service bool, patience time.Duration) (*pair, net.Conn) {
	reader := listen(t)
	p := newPair(t, reader.Addr().String(), service, patience)
	sender, conn := p.send(0), p.accept(reader)
	p.near.stop() // So the far end takes all in at once.
	if _, err := sender.Write(make([]byte, size)); err != nil {
		t.Fatal(err)
	}
	sender.Close()
	return p, conn
}

func TestAServiceWhoseAnswersNobodyTakesGetsAllOfASendersBytes(t *testing.T) {
	const size = 32 << 20
	p, conn := afterDeparture(t, size, true, earliness)
	if _, err := conn.Write(make([]byte, 2*size)); err != nil {
		t.Fatal(err)
	}
	if n, err := io.Copy(io.Discard, conn); n != size || err != nil {
		t.Errorf("it has read %d bytes: %v", n, err)
	}
	p.end(false)
}

func TestAServiceThatAnswersAsItReadsGetsAllOfASendersBytes(t *testing.T) {
	const size = 3 << 20
	p, conn := afterDeparture(t, size, true, earliness)
	heard, buffer := 0, make([]byte, 64<<10)
	for n, err := 0, error(nil); err == nil; time.Sleep(2 * time.Millisecond) {
		n, err = conn.Read(buffer)
		heard += n
		_, _ = conn.Write([]byte{1}) // The last ones may fail.
	}
	if heard != size {
		t.Errorf("it has read %d bytes", heard)
	}
	p.end(false)
}

func TestAScriptThatOnlyWritesToAReaderThatHasGoneIsReset(t *testing.T) {
	for service, patience := range map[bool]time.Duration{false: earliness, true: 200 * time.Millisecond} {
		p, conn := afterDeparture(t, 32<<20, service, patience)
		var err error
		for written := 0; err == nil; written++ {
			if _, err = conn.Write(make([]byte, 1<<20)); written > 64 && !service {
				t.Fatalf("%d MB were taken, and thrown away", written)
			}
		}
		if !errors.Is(err, syscall.ECONNRESET) && !errors.Is(err, syscall.EPIPE) {
			t.Errorf("its write ended with %v", err)
		}
		p.end(true)
	}
}
