package step

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"tutti/internal/contract/wire"
)

// A lateConn gives its answer just as the caller's patience ends.
type lateConn struct {
	net.Conn
	cancel func()
}

func (c lateConn) Read(data []byte) (int, error) {
	c.cancel()
	return copy(data, encode(nil, &wire.Reception{})), nil
}

func (lateConn) Write(data []byte) (int, error) { return len(data), nil }
func (lateConn) Close() error                   { return nil }

func TestAnErrandWhoseConnectionIsBeingClosedHasFailed(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithCancel(t.Context())
	conn := lateConn{cancel: cancel}
	if _, err := ask(ctx, conn, NewLink(conn, conn), &wire.Errand{}); err == nil {
		t.Error("the caller goes on with it")
	}
}

// stalling returns the ends of a connection that carries so many bytes each way, and then stalls.
func stalling(t *testing.T, after int64) (caller, node net.Conn) {
	caller, near := net.Pipe()
	node, far := net.Pipe()
	t.Cleanup(func() { near.Close(); far.Close() })
	go io.CopyN(far, near, after)   //nolint:errcheck // It ends with the test.
	go io.CopyN(near, far, after+1) //nolint:errcheck // The first is the answer to the errand.
	return caller, node
}

// echo serves a call by sending back all of it.
func echo(call *Call, done func()) {
	defer done()
	_, _ = io.Copy(call, call) // The caller checks it.
}

func TestACallLosesNothingWhereverItsForwarderStalls(t *testing.T) {
	t.Parallel()
	for _, after := range []int64{0, 1, 5000, mostKept, 10 * mostKept} {
		t.Run(fmt.Sprint(after), func(t *testing.T) {
			var calls Calls
			endpoint, accepted := openEndpoint(t)
			caller, node := stalling(t, after)
			go func() { echo(calls.Take(t.Context(), "name", node, NewLink(node, node))) }()
			link := NewLink(caller, caller)
			if err := link.Receive(&wire.Reception{}); err != nil {
				t.Fatal(err)
			}
			set := &taskSet{way: []*wire.Endpoint{endpoint}, call: newCall("name", caller, link, nil)}
			defer set.call.Close()
			go set.moveAfter(notice)
			go func() {
				conn, errand := <-accepted, &wire.Errand{}
				defer conn.Close()
				if link := NewLink(conn, conn); link.Receive(errand) == nil {
					_ = calls.Move(errand.Call, conn, link) // The caller then lacks its bytes.
				}
			}()
			sent, got := make([]byte, 3*mostKept), make([]byte, 3*mostKept)
			_, _ = rand.Read(sent)
			var writing errgroup.Group
			writing.Go(func() error {
				_, err := io.Copy(set.call, io.LimitReader(bytes.NewReader(sent), int64(len(sent))))
				return err
			})
			if _, err := io.ReadFull(set.call, got); err != nil || writing.Wait() != nil || !bytes.Equal(got, sent) {
				t.Errorf("the bytes differ, after %v", err)
			}
		})
	}
}

// A hangingUp is a first connection that the caller closes as soon as it has the answer to its move.
type hangingUp struct {
	net.Conn
	answered, failed chan struct{}
}

func (c hangingUp) Read([]byte) (int, error) {
	<-c.answered
	close(c.failed)
	return 0, io.EOF
}

func (hangingUp) SetDeadline(time.Time) error { return nil }

func TestTheEndOfAFirstConnectionInTheMidstOfAMoveIsNotTheCallers(t *testing.T) {
	t.Parallel()
	first := hangingUp{answered: make(chan struct{}), failed: make(chan struct{})}
	call, read := newCall("name", first, NewLink(first, first), nil), make(chan error, 1)
	go func() {
		_, err := call.Read(make([]byte, 1))
		read <- err
	}()
	call.move(lateConn{}, NewLink(strings.NewReader("more"), nil), func() {
		close(first.answered)
		<-first.failed
		select { // A reader that does not wait for the move has the time to give up.
		case err := <-read:
			read <- err
		case <-time.After(notice):
		}
	})
	if err := <-read; err != nil {
		t.Errorf("the node takes its caller for gone: %v", err)
	}
}
