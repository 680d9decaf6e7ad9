package step

import (
	"context"
	"io"
	"math"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/libp2p/go-yamux/v5"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// A handshake with each of many nodes would keep the caller's machine busy while they all wait. So it calls only
// some, which forward its calls to their neighbours. That is only a shortcut: whatever fails is tried again directly,
// and a call that lasts moves to a direct connection.

const (
	// fewestForwarded is the number of endpoints from which the second hop pays.
	fewestForwarded = 32
	// forwardPatience is how long a call through a forwarder may take to open.
	forwardPatience = time.Second
	forEver         = 100 * 365 * 24 * time.Hour
)

// A forwarder is the caller's end of one connection, on which each call is a stream.
type forwarder struct {
	way     []*wire.Endpoint
	once    sync.Once
	session *yamux.Session
	err     error
}

// forwarders has one for each endpoint that is not called directly.
type forwarders map[*wire.Endpoint]*forwarder

// chooseForwarders divides endpoints into as many runs as each is long. The first of each forwards to the rest.
// Through leads to all of them.
func chooseForwarders(through, endpoints []*wire.Endpoint) forwarders {
	if len(endpoints) < fewestForwarded {
		return nil
	}
	chosen := forwarders{}
	for run := range slices.Chunk(endpoints, int(math.Ceil(math.Sqrt(float64(len(endpoints)))))) {
		first := &forwarder{way: append(slices.Clip(through), run[0])}
		for _, endpoint := range run[1:] {
			chosen[endpoint] = first
		}
	}
	return chosen
}

// chooseForwarders gives the part's task sets theirs. A piece that can go on without a node has
// none, as the tasks behind a lost one could not be stopped.
func (p *Part) chooseForwarders() forwarders {
	through := p.wayTo(&wire.Endpoint{})
	var endpoints []*wire.Endpoint
	for _, set := range p.taskSets {
		if len(set.way) > len(through) && !jobspec.Outlives(p.layout.GetOrder().GetTask().GetOnNodeLoss()) {
			endpoints = append(endpoints, set.way[len(through)])
		}
	}
	via := chooseForwarders(through, endpoints)
	for _, set := range p.taskSets {
		set.via = via
	}
	return via
}

// open is like the function of that name, through the forwarder of the way's last endpoint if that has one.
func (all forwarders) open(ctx context.Context, way []*wire.Endpoint) (net.Conn, *Link, error) {
	endpoint := way[len(way)-1]
	f := all[endpoint]
	if f == nil {
		return open(ctx, way)
	}
	ctx, cancel := context.WithTimeout(ctx, forwardPatience)
	defer cancel()
	if f.once.Do(func() { f.session, f.err = openSession(ctx, f.way) }); f.err != nil {
		return nil, nil, f.err
	}
	stream, err := f.session.OpenStream(ctx)
	if err != nil {
		return nil, nil, err
	}
	link := NewLink(stream, stream)
	if _, err := ask(ctx, stream, link, &wire.Errand{Body: &wire.Errand_Onward{Onward: endpoint}}); err != nil {
		stream.Close()
		return nil, nil, err
	}
	return stream, link, nil
}

// close must follow every call to open.
func (all forwarders) close() {
	for _, f := range all {
		if f.session != nil {
			f.session.Close()
		}
	}
}

func openSession(ctx context.Context, way []*wire.Endpoint) (*yamux.Session, error) {
	conn, link, err := open(ctx, way)
	if err != nil {
		return nil, err
	}
	if _, err := ask(ctx, conn, link, &wire.Errand{Body: &wire.Errand_Forward{Forward: true}}); err != nil {
		conn.Close()
		return nil, err
	}
	return yamux.Client(resumed{conn, link.Rest()}, sessionConfig(), nil)
}

// sessionConfig has no timeouts, since the connection below waits out a cut.
func sessionConfig() *yamux.Config {
	config := yamux.DefaultConfig()
	config.EnableKeepAlive, config.ConnectionWriteTimeout, config.MeasureRTTInterval, config.LogOutput = false, forEver, forEver, io.Discard
	return config
}

// A resumed connection is read from where its messages ended.
type resumed struct {
	net.Conn
	rest io.Reader
}

func (r resumed) Read(data []byte) (int, error) { return r.rest.Read(data) }

// Forward is the other end of a forwarder. It returns once the caller has gone, or ctx has ended and so have all the calls.
func Forward(ctx context.Context, conn net.Conn, link *Link) {
	link.Send(&wire.Reception{})
	session, err := yamux.Server(resumed{conn, link.Rest()}, sessionConfig(), nil)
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
			calls.Go(func() { forward(ctx, stream) })
		}
	}
}

// forward stays until the caller has closed its end, since the session's end could take the node's last bytes with it.
// Once the share is being stopped, a caller that is gone is not waited for.
func forward(ctx context.Context, stream *yamux.Stream) {
	defer stream.Close()
	link, errand := NewLink(stream, stream), &wire.Errand{}
	if link.Receive(errand) != nil || errand.GetOnward() == nil {
		return
	}
	patience, cancel := context.WithTimeout(ctx, forwardPatience)
	defer cancel()
	node, _, err := open(patience, []*wire.Endpoint{errand.GetOnward()})
	if err != nil {
		link.Send(&wire.Reception{Trouble: strings.ToValidUTF8(err.Error(), "?")})
		return
	}
	link.Send(&wire.Reception{})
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
