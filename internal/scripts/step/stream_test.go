package step

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"strconv"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tutti/internal/contract/wire"
)

// A pair is both ends of one connection, whose endpoint goes on taking callers as a node's does.
type pair struct {
	*testing.T
	caller, node net.Conn
	listener     *net.TCPListener
	lock         *tls.Config
}

func newPair(t *testing.T) *pair {
	t.Parallel()
	var plain net.ListenConfig
	plain.SetMultipathTCP(false) // Such a socket takes no filter.
	listener, listenErr := plain.Listen(t.Context(), "tcp", "127.0.0.1:0")
	lock, lockErr := Lock("key")
	if err := errors.Join(listenErr, lockErr); err != nil {
		t.Fatal(err)
	}
	endpoint, accepted := Guard(listener, lock), make(chan net.Conn, 1)
	go func() {
		for conn, err := endpoint.Accept(); err == nil; conn, err = endpoint.Accept() {
			go func(conn *tls.Conn) {
				if conn.Handshake() == nil {
					accepted <- conn
				} else {
					conn.Close()
				}
			}(conn.(*tls.Conn))
		}
	}()
	caller, err := Dial(t.Context(), &wire.Endpoint{Address: listener.Addr().String(), Key: "key"}, 0)
	if err != nil {
		t.Fatal(err)
	}
	p := &pair{T: t, caller: caller, node: <-accepted, listener: listener.(*net.TCPListener), lock: lock}
	t.Cleanup(func() { _ = errors.Join(endpoint.Close(), p.caller.Close(), p.node.Close()) })
	return p
}

func (p *pair) outgoing() *outgoing { return p.caller.(*tls.Conn).NetConn().(*outgoing) }

func (p *pair) openLane() {
	if err := p.outgoing().openLane(p.listener.Addr().String(), p.lock); err != nil {
		p.Error(err)
	}
}

// move returns once both ends write on a new lane.
func (p *pair) move() {
	was := socketOf(p.caller)
	for p.openLane(); socketOf(p.caller) == was && !p.Failed(); {
		time.Sleep(redial)
	}
}

// exchange sends as much each way at once, and checks what comes.
func (p *pair) exchange(size int) {
	var all sync.WaitGroup
	for from, to := range map[net.Conn]net.Conn{p.caller: p.node, p.node: p.caller} {
		sent, got := make([]byte, size), make([]byte, size)
		_, _ = rand.Read(sent)
		all.Go(func() { _, _ = from.Write(sent) })
		all.Go(func() {
			_ = to.SetReadDeadline(time.Now().Add(2 * time.Minute))
			if n, err := io.ReadFull(to, got); err != nil || !bytes.Equal(got, sent) {
				p.Errorf("%d of %d bytes came: %v", n, size, err)
				from.Close()
			}
		})
	}
	all.Wait()
}

func TestAnOlderKernelTriesAgainSoonAfterACut(t *testing.T) {
	for _, fromNode := range []bool{true, false} {
		t.Run(strconv.FormatBool(fromNode), func(t *testing.T) {
			p := newPair(t)
			from, to := p.node, p.caller
			if !fromNode {
				from, to = to, from
			}
			heals := []func(){cut(t, p.listener), cut(t, socketOf(from)), cut(t, socketOf(to))}
			if _, err := from.Write([]byte("x")); err != nil {
				t.Fatal(err)
			}
			// Before Linux 6.15, asking for short pauses has no effect.
			awaitSocket(t, from, func(_ *unix.TCPInfo, longest time.Duration) bool { return longest == briskRetry })
			control(t, socketOf(from), func(fd int) error {
				return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS, int(usualRetry.Milliseconds()))
			})
			awaitSocket(t, from, func(info *unix.TCPInfo, _ time.Duration) bool {
				return time.Duration(info.Rto)*time.Microsecond > 12*time.Second
			})
			for i := range heals {
				heals[len(heals)-1-i]()
			}
			_ = to.SetReadDeadline(time.Now().Add(2 * time.Second))
			if _, err := io.ReadFull(to, make([]byte, 1)); err != nil {
				t.Fatal(err)
			}
			p.exchange(1 << 20)
		})
	}
}

func TestAStreamLosesAndRepeatsNothingHoweverOftenItMoves(t *testing.T) {
	p, done := newPair(t), make(chan struct{})
	go func() {
		defer close(done)
		for i := range 200 {
			// Some lanes are left dead one way, with data on them.
			if raw, err := socketOf([]net.Conn{p.caller, p.node}[i%2]).SyscallConn(); err == nil && i%3 == 0 {
				_ = raw.Control(func(fd uintptr) { _ = dropAll(int(fd)) })
			}
			time.Sleep(time.Duration(i%4) * time.Millisecond)
			p.openLane()
		}
	}()
	for moving := true; moving && !t.Failed(); p.exchange(4 << 20) {
		select {
		case <-done:
			moving = false
		default:
		}
	}
	<-done
	go func() {
		_, _ = p.node.Write([]byte("last"))
		p.node.Close()
	}()
	if rest, err := io.ReadAll(p.caller); err != nil || string(rest) != "last" {
		t.Errorf("it ended with %q: %v", rest, err)
	}
}

func TestALaneThatIsTurnedAwayCostsNothing(t *testing.T) {
	p := newPair(t)
	p.move()
	stranger, err := Lock("another key")
	if err != nil {
		t.Fatal(err)
	}
	o := p.outgoing()
	for _, shown := range [][]byte{ticket(p.lock, o.name, 1), ticket(stranger, o.name, 2), ticket(p.lock, streamName{}, 2)} {
		conn, err := net.Dial("tcp", p.listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		if _, err := conn.Write(shown); err != nil {
			t.Fatal(err)
		}
		if n, _ := conn.Read(make([]byte, 1)); n > 0 {
			t.Errorf("the ticket %x was taken", shown)
		}
		conn.Close()
	}
	p.lock = stranger
	p.openLane()
	p.exchange(1 << 20)
}

func TestAResetStillEndsAStream(t *testing.T) {
	p := newPair(t)
	p.move()
	socket := socketOf(p.node)
	if err := errors.Join(socket.SetLinger(0), socket.Close()); err != nil {
		t.Fatal(err)
	}
	for _, conn := range []net.Conn{p.caller, p.node} {
		var timeout net.Error
		if _, err := conn.Read(make([]byte, 1)); err == nil || errors.As(err, &timeout) && timeout.Timeout() {
			t.Errorf("the read gave %v", err)
		}
		conn.Close()
	}
}

func TestAHandshakeThatMeetsACutIsBegunAgain(t *testing.T) {
	t.Parallel()
	var plain net.ListenConfig
	plain.SetMultipathTCP(false) // Such a socket takes no filter.
	listener, listenErr := plain.Listen(t.Context(), "tcp", "127.0.0.1:0")
	lock, lockErr := Lock("key")
	if err := errors.Join(listenErr, lockErr); err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	failed := make(chan error, 1)
	go func() {
		_, err := knock(ctx, net.Dialer{}, listener.Addr().String(), lock)
		failed <- err
	}()
	node, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer node.Close()
	cut(t, node.(*net.TCPConn))
	if err := <-failed; !outOfReach(err) {
		t.Errorf("the call gave %v", err)
	}
}
