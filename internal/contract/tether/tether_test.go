package tether

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// A replica is a board on loopback, which can drop its calls or stand still.
type replica struct {
	Board
	address string
	paused  atomic.Bool
	mu      sync.Mutex
	conns   []net.Conn
}

type pausable struct {
	net.Conn
	r *replica
}

func (p pausable) Write(data []byte) (int, error) {
	if p.r.paused.Load() {
		return len(data), nil
	}
	return p.Conn.Write(data)
}

func newReplica(t testing.TB) *replica {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	r := &replica{address: listener.Addr().String()}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			r.mu.Lock()
			r.conns = append(r.conns, conn)
			r.mu.Unlock()
			go func() {
				in := bufio.NewReader(conn)
				hello, _ := in.ReadString('\n')
				if len(hello) > 0 {
					r.Serve(&Call{Token: hello[1:], Side: hello[0] == 'v', Conn: pausable{conn, r}, In: in})
				}
			}()
		}
	}()
	return r
}

func (r *replica) drop() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, conn := range r.conns {
		conn.Close()
	}
	r.conns = nil
}

func dialers(replicas []*replica, hello string) (all []Dialer) {
	for _, r := range replicas {
		all = append(all, func(ctx context.Context) (net.Conn, error) {
			conn, err := (&net.Dialer{}).DialContext(ctx, "tcp", r.address)
			if err == nil {
				_, err = io.WriteString(conn, hello+"\n")
			}
			return conn, err
		})
	}
	return all
}

func meet(t testing.TB, replicas []*replica, token string) (visitor, host *Conn) {
	hosted := make(chan *Conn)
	go func() {
		host, _ := Host(t.Context(), dialers(replicas, "h"+token))
		hosted <- host
	}()
	visitor, err := Visit(t.Context(), dialers(replicas, "v"+token))
	if host = <-hosted; err != nil || host == nil {
		t.Fatal("the ends did not meet:", err)
	}
	return visitor, host
}

func TestNothingIsLostOrRepeatedWhenReplicasDropTheirCalls(t *testing.T) {
	t.Parallel()
	replicas := []*replica{newReplica(t), newReplica(t), newReplica(t)}
	visitor, host := meet(t, replicas, "a")
	sent := make([]byte, 24<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
	go func() {
		_, _ = io.CopyN(host, host, int64(len(sent)))
		host.Close()
	}()
	go func() { _, _ = visitor.Write(sent) }()
	var echoed bytes.Buffer
	for err := error(nil); !errors.Is(err, io.EOF); {
		if _, err = io.CopyN(&echoed, visitor, 1<<20+7); err != nil && !errors.Is(err, io.EOF) {
			t.Fatal(err)
		}
		for _, r := range replicas {
			r.drop()
		}
	}
	if !bytes.Equal(echoed.Bytes(), sent) {
		t.Errorf("%d bytes came back, of %d, or they differ", echoed.Len(), len(sent))
	}
}

func TestTheEndsLeaveAReplicaThatHasFallenSilent(t *testing.T) {
	t.Parallel()
	replicas := []*replica{newReplica(t), newReplica(t)}
	visitor, host := meet(t, replicas, "a")
	replicas[0].paused.Store(true)
	_, _ = io.WriteString(host, "still here")
	go host.Close()
	if got, err := io.ReadAll(visitor); string(got) != "still here" || err != nil {
		t.Errorf("the visitor read %q and %v", got, err)
	}
}

func TestAReaderThatStopsHoldsUpOnlyItsOwnWriter(t *testing.T) {
	t.Parallel()
	replicas := []*replica{newReplica(t)}
	slow, host := meet(t, replicas, "a")
	var written atomic.Int64
	go func() {
		for range 8 {
			n, _ := host.Write(make([]byte, window/2))
			written.Add(int64(n))
		}
		host.Close()
	}()
	time.Sleep(silence + beat)
	if got := written.Load(); got != window {
		t.Errorf("%d bytes were taken from the writer, and the window is %d", got, window)
	}
	other, otherHost := meet(t, replicas, "b")
	_, _ = io.WriteString(otherHost, "hello")
	otherHost.Close()
	if got, _ := io.ReadAll(other); string(got) != "hello" {
		t.Errorf("another visitor read %q", got)
	}
	if n, err := io.Copy(io.Discard, slow); n != 4*window || err != nil {
		t.Errorf("the slow one read %d bytes, and %v", n, err)
	}
}

func TestAnotherTokenMeetsNobody(t *testing.T) {
	t.Parallel()
	replicas := []*replica{newReplica(t)}
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	go func() { _, _ = Host(ctx, dialers(replicas, "ha")) }()
	if _, err := Visit(ctx, dialers(replicas, "vb")); !errors.Is(err, ErrNoAnswer) {
		t.Errorf("it gave %v", err)
	}
}
