package step

import (
	"context"
	"io"
	"math"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/libp2p/go-yamux/v5"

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
	launch  *wire.Launch
	once    sync.Once
	session *yamux.Session
	err     error
}

// forwarders has one for each endpoint that is not called directly.
type forwarders map[*wire.Endpoint]*forwarder

// chooseForwarders divides endpoints into as many runs as each is long. The first of each forwards to them all, itself included.
// Through leads to all of them. Launch is nil unless the calls are for tasks.
func chooseForwarders(through, endpoints []*wire.Endpoint, launch *wire.Launch) forwarders {
	if len(endpoints) < fewestForwarded {
		return nil
	}
	chosen := forwarders{}
	for run := range slices.Chunk(endpoints, int(math.Ceil(math.Sqrt(float64(len(endpoints)))))) {
		first := &forwarder{way: append(slices.Clip(through), run[0]), launch: launch}
		for _, endpoint := range run {
			chosen[endpoint] = first
		}
	}
	return chosen
}

// chooseForwarders gives the part's task sets theirs. A step on all nodes has those of the survey, which have kept
// its connections. A piece that can go on without a node has none, as the tasks behind a lost one could not be stopped.
func (p *Part) chooseForwarders() forwarders {
	if jobspec.Outlives(p.layout.GetOrder().GetTask().GetOnNodeLoss()) {
		return nil
	}
	through, used := p.wayTo(&wire.Endpoint{}), map[*wire.Endpoint]bool{}
	for _, set := range p.taskSets {
		if len(set.way) > len(through) {
			used[set.way[len(through)]] = true
		}
	}
	endpoints := slices.DeleteFunc(slices.Clone(p.layout.GetRoster().GetEndpoints()), func(e *wire.Endpoint) bool { return !used[e] })
	via := chooseForwarders(through, endpoints, p.launch)
	for _, set := range p.taskSets {
		set.via = via
	}
	return via
}

// ask has the endpoint at the end of a way do an errand, through its forwarder if it has one. That takes one request.
func (all forwarders) ask(ctx context.Context, way []*wire.Endpoint, errand *wire.Errand) (conn net.Conn, link *Link, answer *wire.Reception, err error) {
	endpoint := way[len(way)-1]
	if f := all[endpoint]; f == nil {
		conn, link, err = open(ctx, way)
	} else {
		var cancel func()
		ctx, cancel = context.WithTimeout(ctx, forwardPatience)
		defer cancel()
		conn, link, err = f.open(ctx)
		errand = &wire.Errand{Body: &wire.Errand_Onward{Onward: endpoint}, Then: errand}
	}
	if err != nil {
		return nil, nil, nil, err
	}
	if answer, err = ask(ctx, conn, link, errand); err != nil {
		go conn.Close() // A forwarder may have stalled.
		return nil, nil, nil, err
	}
	return conn, link, answer, nil
}

func (f *forwarder) open(ctx context.Context) (net.Conn, *Link, error) {
	if f.once.Do(func() { f.session, f.err = f.openSession(ctx) }); f.err != nil {
		return nil, nil, f.err
	}
	stream, err := f.session.OpenStream(ctx)
	if err != nil {
		return nil, nil, err
	}
	return stream, NewLink(stream, stream), nil
}

// close must follow every call to ask.
func (all forwarders) close() {
	for _, f := range all {
		if f.session != nil {
			f.session.Close()
		}
	}
}

func (f *forwarder) openSession(ctx context.Context) (*yamux.Session, error) {
	conn, link, err := open(ctx, f.way)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	link.Send(&wire.Errand{Body: &wire.Errand_Forward{Forward: true}, Launch: f.launch})
	return yamux.Client(newBatched(resumed{conn, link.Rest()}), sessionConfig(), nil)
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
