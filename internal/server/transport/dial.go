package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strings"
	"syscall"
	"time"

	"tutti/internal/contract/endpoint"
	"tutti/internal/contract/pki"
	"tutti/internal/contract/site"
	"tutti/internal/replication/replica/store"
)

const (
	// redialEvery is the mean time between attempts to reach a peer.
	redialEvery = 50 * time.Millisecond
	// redialPerAgent stretches that in a large cluster, so that a replica which
	// returns has at most 2,500 handshakes a second to do.
	redialPerAgent = 400 * time.Microsecond
	// connectTimeout lets the kernel repeat an unanswered SYN once, after a second.
	connectTimeout = 2 * time.Second
	// handshakeTimeout allows for a replica that every agent dials at once.
	handshakeTimeout = 10 * time.Second
	// refusedPause follows a failed handshake, which seldom mends by itself.
	refusedPause = 4 * redialEvery
	// After knockPatience the followers would give up on a leader anyway.
	knockPatience = 250 * time.Millisecond
)

// welcome is the byte with which a replica accepts a peer. TLS 1.3 alone does
// not tell a client whether its certificate will do.
const welcome = 1

// noProtocol is how a release before format 6 refuses a later one.
const noProtocol = tls.AlertError(120)

var errRejected = errors.New("it did not accept this process")

// otherRelease says what to upgrade, if a process asks for the protocol of another format. The server's log gets that, with its address.
func otherRelease(protocols []string) error {
	var format int
	if len(protocols) != 1 {
		return nil
	}
	if _, err := fmt.Sscanf(protocols[0], endpoint.PeerProtocol+"%d", &format); err == nil && format != store.Format {
		return fmt.Errorf("the process there has format %d, and this one format %d: upgrade tutti where it is older, and restart that process", format, store.Format)
	}
	return nil
}

func (t *Transport) keepDialling(l *link) {
	complaints := map[bool]bool{}
	// complain logs one failure to connect, and one to shake hands, for each outage.
	complain := func(connected bool, err error) {
		if !complaints[connected] && t.ctx.Err() == nil {
			complaints[connected] = true
			t.Log.Warn("cannot reach a peer", "peer", t.name(l), "address", t.awaitAddress(l), "error", err)
		}
	}
	for {
		raw := t.connect(l, func(err error) { complain(false, err) })
		if raw == nil {
			return
		}
		pause := t.redialPause()
		if conn, err := t.handshake(l, raw, Protocol); err != nil {
			raw.Close()
			complain(true, err)
			pause += refusedPause
		} else {
			clear(complaints)
			t.serve(l, conn)
			pause = min(pause, redialEvery)
		}
		select {
		case <-t.ctx.Done():
		case <-time.After(pause):
		}
	}
}

// knock tells a process that has ended from a connection that has broken, in one round trip. A dying listener, or a proxy in front of a dead
// one, may take the call and then drop it. A live one waits for a word, and a machine that is cut off says nothing.
func (t *Transport) knock(l *link) {
	conn, err := (&net.Dialer{Timeout: knockPatience}).DialContext(t.ctx, "tcp", t.awaitAddress(l))
	if err == nil {
		_ = conn.SetReadDeadline(time.Now().Add(knockPatience)) // It fails only once reading does.
		_, err = conn.Read(make([]byte, 1))
		conn.Close()
	}
	if (errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, io.EOF)) && l.current() == nil {
		t.Gone(l.peer)
	}
}

func (t *Transport) redialPause() time.Duration {
	mean := redialEvery
	if t.self.Agent != 0 {
		mean = agentsRedial(t.Site.Group(t.self.Group))
	}
	return mean/2 + rand.N(mean)
}

func agentsRedial(c *site.Cluster) time.Duration {
	dialling := c.AgentCount()
	if c.Relayed() {
		dialling = dialling * len(c.BlockOf(1).Relays) / c.BlockSize()
	}
	return max(redialEvery, time.Duration(dialling)*redialPerAgent)
}

// AgentsReturn is how long a cluster's agents take to find a replica that has restarted.
func AgentsReturn(c *site.Cluster) time.Duration { return 2 * agentsRedial(c) }

// connect returns a TCP connection, or nil once the transport is closed.
//
// A replica's attempts overlap, so that one whose packets were lost does not delay
// the next. An agent's do not: among thousands, attempts are slow because there
// are too many, and more would make them slower.
func (t *Transport) connect(l *link, failed func(error)) net.Conn {
	ctx, cancel := context.WithCancel(t.ctx)
	defer cancel()
	type result struct {
		conn net.Conn
		err  error
	}
	results := make(chan result)
	attempt := func(address string) {
		conn, err := (&net.Dialer{Timeout: connectTimeout}).DialContext(ctx, "tcp", address)
		select {
		case results <- result{conn, err}:
		case <-ctx.Done():
			if err == nil {
				conn.Close()
			}
		}
	}
	next, overlap := time.NewTimer(0), t.self.Agent == 0
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-next.C:
			go attempt(t.awaitAddress(l))
			if overlap {
				next.Reset(t.redialPause())
			}
		case r := <-results:
			if r.err == nil {
				return r.conn
			}
			failed(r.err)
			if !overlap {
				next.Reset(t.redialPause())
			}
		}
	}
}

func (t *Transport) handshake(l *link, raw net.Conn, protocol string) (*connection, error) {
	ctx, cancel := context.WithTimeout(t.ctx, handshakeTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, func() { raw.Close() })()
	if err := t.detectDeath(l, raw.(*net.TCPConn)); err != nil {
		return nil, err
	}
	c := &connection{}
	config := t.Credential.ReplicaTLS(l.peer)
	if l.peer.Agent != 0 {
		config = t.Credential.RelayTLS(l.peer, func(id pki.Identity) { c.id = id })
	}
	config.NextProtos = []string{protocol}
	if l.peer.Agent == 0 {
		config.VerifyConnection = nil // A revoked replica is told so, below.
	}
	c.Conn = tls.Client(raw, config)
	_, err := io.ReadFull(c, make([]byte, 1))
	if err != nil && strings.HasSuffix(err.Error(), noProtocol.Error()) {
		return nil, fmt.Errorf("%w, since it runs an older release: upgrade tutti there, and restart it", errRejected)
	} else if err != nil {
		return nil, fmt.Errorf("%w: %w", errRejected, err)
	}
	if l.peer.Agent == 0 {
		c.id, err = pki.Peer(new(c.ConnectionState()))
	}
	err = cmp.Or(err, t.Credential.Revoked.Check(c.id))
	if errors.Is(err, pki.ErrRevoked) && l.peer.Agent == 0 {
		t.dismiss(c.Conn, c.id, nil)
	}
	return c, err
}
