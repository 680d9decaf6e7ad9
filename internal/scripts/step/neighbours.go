package step

import (
	"context"
	"io"
	"net"
	"strings"
	"sync"
	"time"

	"github.com/libp2p/go-yamux/v5"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// keptFor is how long a connection of the survey waits for a step.
const keptFor = 2 * time.Minute

// Neighbours are the endpoints that this one forwards to. It keeps the connections that a survey has opened
// to them, so that a job's first step needs no handshakes there. The zero value will do.
type Neighbours struct{ idle sync.Map }

// open returns a connection that awaits an errand.
func (n *Neighbours) open(ctx context.Context, endpoint *wire.Endpoint) (net.Conn, error) {
	if kept, ok := n.idle.LoadAndDelete(endpoint.Key); ok {
		return kept.(net.Conn), nil
	}
	conn, _, err := open(ctx, []*wire.Endpoint{endpoint})
	return conn, err
}

func (n *Neighbours) keep(endpoint *wire.Endpoint, conn net.Conn) {
	if _, another := n.idle.LoadOrStore(endpoint.Key, conn); another {
		conn.Close()
		return
	}
	time.AfterFunc(keptFor, func() {
		if n.idle.CompareAndDelete(endpoint.Key, conn) {
			conn.Close()
		}
	})
}

func refusal(err error) *wire.Reception {
	return &wire.Reception{Trouble: strings.ToValidUTF8(err.Error(), "?")}
}

// Forward is the other end of a forwarder. It returns once the caller has gone, or ctx has ended and so have all the calls.
func (n *Neighbours) Forward(ctx context.Context, conn net.Conn, link *Link, launch *wire.Launch) {
	session, err := yamux.Server(newBatched(resumed{conn, link.Rest()}), sessionConfig(), nil)
	if err != nil {
		return
	}
	defer session.Close()
	var calls sync.WaitGroup
	defer calls.Wait()
	streams := make(chan *yamux.Stream)
	go func() {
		defer close(streams)
		for stream, err := session.AcceptStream(); err == nil; stream, err = session.AcceptStream() {
			select {
			case streams <- stream:
			case <-ctx.Done():
				stream.Close()
			}
		}
	}()
	for {
		select {
		case <-ctx.Done():
			return
		case stream, more := <-streams:
			if !more {
				return
			}
			calls.Go(func() { n.forward(ctx, stream, launch) })
		}
	}
}

// forward stays until the caller has closed its end, since the session's end could take the node's last bytes with it.
// Once the share is being stopped, a caller that is gone is not waited for.
func (n *Neighbours) forward(ctx context.Context, stream *yamux.Stream, launch *wire.Launch) {
	defer stream.Close()
	link, errand := NewLink(stream, stream), &wire.Errand{}
	if link.Receive(errand) != nil || errand.GetOnward() == nil || errand.Then == nil {
		return
	}
	patience, cancel := context.WithTimeout(ctx, forwardPatience)
	defer cancel()
	node, err := n.open(patience, errand.GetOnward())
	if err != nil {
		link.Send(refusal(err))
		return
	}
	onward := NewLink(node, node)
	if errand.Then.GetProbe() != nil {
		answer, err := ask(patience, node, onward, errand.Then)
		if err != nil {
			answer = refusal(err)
			node.Close()
		} else {
			n.keep(errand.GetOnward(), node)
		}
		link.Send(answer)
		return
	}
	errand.Then.Launch = launch
	onward.Send(errand.Then)
	closed := make(chan struct{})
	go func() {
		defer close(closed)
		_, _ = io.Copy(node, link.Rest()) // However it ends, the caller or the node is gone.
		node.Close()
		_, _ = io.Copy(io.Discard, link.Rest())
	}()
	_, _ = io.Copy(stream, node) // The caller can tell from what it was sent.
	_ = stream.CloseWrite()
	select {
	case <-closed:
		return
	case <-ctx.Done():
	}
	select {
	case <-closed:
	case <-time.After(core.KillGrace):
	}
}
