package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/endpoint"
	"tutti/internal/contract/pki"
	"tutti/internal/contract/wire"
	"tutti/internal/replication/session"
)

const (
	// A partner's connections are read at no more than partnerBytes a second, in which
	// each frame counts for its core.Weight and frameBytes more.
	partnerBytes = 64 << 20
	frameBytes   = 4 << 10
	// revocationsBytes pays for checking their signatures.
	revocationsBytes = 1 << 20
	// partnerQuiet is longer than the gap between a session's heartbeats. After it, the partner may have a new leader.
	partnerQuiet = 600 * time.Millisecond
	// A partner that stays away is dialled less and less often, between these.
	leastPartnerPause, mostPartnerPause = 50 * time.Millisecond, time.Second
)

// A Border carries sessions between the leader of a site's parent and those of its partners'. Either may dial, and
// one connection serves both ways. A replica that does not lead has no partners, and turns them away.
type Border struct {
	Credential *pki.Credential
	// Deliver is as in a Config.
	Deliver func(from core.Addr, envelope *wire.Envelope)
	// Pass serves a passage that a partner has opened, until it ends.
	Pass func(partner int, conn net.Conn)
	Log  *slog.Logger

	mu       sync.Mutex
	partners []core.Partner
	abroad   map[int]*abroad
}

// abroad is the way to one partner, until its card changes.
type abroad struct {
	core.Partner
	ctx   context.Context
	end   context.CancelFunc
	limit *rate.Limiter
	// heard is when a frame last came, in Unix nanoseconds, and speaker is the replica that sent it.
	heard, speaker atomic.Int64
	// lines has the connections with each of its replicas: the one that it dialled, and the one that this end did.
	lines    [core.MaxReplicas][2]*line
	passages *passages
}

type line struct {
	queue chan *wire.Envelope
	end   context.CancelCauseFunc
}

// SetPartners hangs up on all others, and dials those that have addresses.
func (b *Border) SetPartners(partners []core.Partner) {
	b.mu.Lock()
	defer b.mu.Unlock()
	was := b.abroad
	b.partners, b.abroad = partners, map[int]*abroad{}
	for _, p := range partners {
		a := was[p.Number]
		if a != nil && slices.Equal(a.Authority, p.Authority) && slices.Equal(a.Addresses, p.Addresses) {
			delete(was, p.Number)
		} else {
			a = &abroad{Partner: p, passages: newPassages(), limit: rate.NewLimiter(partnerBytes, partnerBytes)}
			a.ctx, a.end = context.WithCancel(context.Background())
			for i, address := range p.Addresses {
				go b.keepDialling(a, i+1, address)
			}
		}
		b.abroad[p.Number] = a
	}
	for _, a := range was {
		a.end()
	}
}

// Send queues an envelope, or drops it. It never blocks.
func (b *Border) Send(to core.Addr, envelope *wire.Envelope) {
	b.mu.Lock()
	defer b.mu.Unlock()
	a := b.abroad[to.Partner()]
	if a == nil {
		return
	}
	for _, l := range a.lines[to.Replica-1] {
		// Hellos go both ways, so that neither connection is taken for dead before there is a session.
		if l != nil {
			select {
			case l.queue <- envelope:
			default:
			}
			if envelope.GetSegment().GetNumber() != 0 {
				return
			}
		}
	}
}

// Admit is a server's GetConfigForClient. It returns nil unless the client speaks for a partner.
func (b *Border) Admit(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	if !slices.ContainsFunc(hello.SupportedProtos, func(name string) bool { return strings.HasPrefix(name, endpoint.PartnerProtocols) }) {
		return nil, nil
	}
	if !slices.Contains(hello.SupportedProtos, endpoint.PartnerProtocol) && !slices.Contains(hello.SupportedProtos, endpoint.PassageProtocol) {
		return nil, fmt.Errorf("the site there speaks %.80q, and this one %s: upgrade tutti where it is older", hello.SupportedProtos, endpoint.PartnerProtocol)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.partners) == 0 {
		// To fail the handshake would fill the log, each time that a partner looks for the leader.
		hello.Conn.Close()
	}
	return b.tls(b.partners, 0, endpoint.PartnerProtocol, endpoint.PassageProtocol), nil
}

// tls offers no other protocol, so a partner's certificate can never reach the API.
func (b *Border) tls(partners []core.Partner, dialled int, protocols ...string) *tls.Config {
	config := b.Credential.PartnerTLS(partners, dialled)
	config.NextProtos = protocols
	return config
}

// Accept serves a connection that has negotiated endpoint.PartnerProtocol, until it ends.
func (b *Border) Accept(conn *tls.Conn) {
	defer conn.Close()
	a, from, err := b.identify(conn)
	if err == nil {
		_, err = conn.Write([]byte{welcome})
	}
	if err != nil {
		b.Log.Warn("refused a partner", "from", conn.RemoteAddr(), "error", err)
		return
	}
	b.serve(a, from, 0, conn)
}

func (b *Border) identify(conn *tls.Conn) (*abroad, core.Addr, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	from, err := pki.PartnerOf(new(conn.ConnectionState()), b.partners)
	return b.abroad[from.Partner()], from, err
}

// keepDialling looks for the partner's leader at one address, whenever the partner is quiet.
func (b *Border) keepDialling(a *abroad, replica int, address string) {
	pause, complained := leastPartnerPause, false
	for a.ctx.Err() == nil {
		if quiet := time.Since(time.Unix(0, a.heard.Load())); quiet < partnerQuiet {
			pause, complained = leastPartnerPause, false
		} else if conn, err := b.dial(a, replica); err == nil {
			b.serve(a, core.Addr{Peer: core.PartnerPeer(a.Number), Replica: replica}, 1, conn)
		} else if pause = min(pause+pause/8, mostPartnerPause); pause == mostPartnerPause && !complained {
			complained = true
			b.Log.Warn("cannot reach a partner's leader", "partner", a.Name, "address", address, "error", err)
		}
		select {
		case <-a.ctx.Done():
		case <-time.After(pause/2 + rand.N(pause)):
		}
	}
}

func (b *Border) shakeHands(ctx context.Context, a *abroad, replica int, protocol string) (*tls.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	partner := []core.Partner{a.Partner}
	raw, err := (&tls.Dialer{Config: b.tls(partner, replica, protocol)}).DialContext(ctx, "tcp", a.Addresses[replica-1])
	if err != nil {
		return nil, err
	}
	conn := raw.(*tls.Conn)
	if _, err = pki.PartnerOf(new(conn.ConnectionState()), partner); err != nil {
		conn.NetConn().Close()
	}
	return conn, err
}

func (b *Border) dial(a *abroad, replica int) (*tls.Conn, error) {
	conn, err := b.shakeHands(a.ctx, a, replica, endpoint.PartnerProtocol)
	if err != nil {
		return nil, err
	}
	if err = conn.SetReadDeadline(time.Now().Add(connectTimeout)); err == nil {
		_, err = io.ReadFull(conn, make([]byte, 1))
	}
	if err != nil {
		conn.NetConn().Close()
		return nil, fmt.Errorf("it does not lead, or has not added this site's card: %w", err)
	}
	return conn, nil
}

// serve reads and writes a connection until it ends. way says who dialled it.
func (b *Border) serve(a *abroad, from core.Addr, way int, conn *tls.Conn) {
	ctx, end := context.WithCancelCause(a.ctx)
	context.AfterFunc(ctx, func() { conn.NetConn().Close() })
	l, place := &line{make(chan *wire.Envelope, maxQueued), end}, &a.lines[from.Replica-1][way]
	b.mu.Lock()
	if *place != nil {
		(*place).end(errors.New("another has replaced it"))
	}
	*place = l
	b.mu.Unlock()
	b.Log.Info("connected", "partner", a.Name, "replica", from.Replica)
	go func() { end(l.write(ctx, conn, b.Credential.Revoked)) }()
	end(b.read(ctx, a, from, conn))
	b.mu.Lock()
	if *place == l {
		*place = nil
	}
	b.mu.Unlock()
	b.Log.Warn("disconnected", "partner", a.Name, "replica", from.Replica, "error", context.Cause(ctx))
}

func (l *line) write(ctx context.Context, conn *tls.Conn, revoked *pki.Revocations) (err error) {
	var buffer []byte
	for told := ""; err == nil; {
		if digest := revoked.ReplicaDigest(); digest != told {
			// A few signed rows can always be encoded. They leave with the next heartbeat.
			buffer, _ = appendFrame(buffer, &wire.Envelope{Body: &wire.Envelope_Revocations{Revocations: &wire.Revocations{All: revoked.ForPartners()}}})
			told = digest
		}
		select {
		case <-ctx.Done():
			return nil
		case envelope := <-l.queue:
			if buffer, err = appendFrame(buffer, envelope); err == nil && (len(l.queue) == 0 || len(buffer) >= writeSize) {
				_, err = conn.Write(buffer)
				buffer = buffer[:0]
			}
		}
	}
	return err
}

// read ends a connection that is silent for longer than a session lasts, since both leaders keep sending.
func (b *Border) read(ctx context.Context, a *abroad, from core.Addr, conn *tls.Conn) error {
	for {
		if err := conn.SetReadDeadline(time.Now().Add(session.Timeout + time.Second)); err != nil {
			return err
		}
		envelope, weight, err := readWeighed(conn)
		if err != nil {
			return err
		}
		if err := a.limit.WaitN(ctx, weight+frameBytes); err != nil {
			return err
		}
		a.heard.Store(time.Now().UnixNano())
		a.speaker.Store(int64(from.Replica))
		if envelope.GetCallBack() {
			b.callBack(a, from.Replica)
		} else if revoked := envelope.GetRevocations(); revoked != nil {
			if err := cmp.Or(a.limit.WaitN(ctx, revocationsBytes), pki.CheckRevoked(a.Authority, revoked.All)); err != nil {
				return err
			}
			b.Deliver(from, &wire.Envelope{Body: envelope.Body})
		} else {
			b.Deliver(from, &wire.Envelope{Body: &wire.Envelope_Segment{Segment: envelope.GetSegment()}})
		}
	}
}

// readWeighed decodes a partner's frame only if it is light enough.
func readWeighed(in io.Reader) (_ *wire.Envelope, weight int, _ error) {
	var size uint32
	if err := binary.Read(in, binary.BigEndian, &size); err != nil {
		return nil, 0, err
	} else if err := checkSize(int(size), maxMemberFrame); err != nil {
		return nil, 0, err
	}
	frame, envelope := make([]byte, size), &wire.Envelope{}
	if _, err := io.ReadFull(in, frame); err != nil {
		return nil, 0, err
	}
	weight, ok := core.Weigh(frame, envelope, maxMemberFrame)
	if !ok {
		return nil, 0, errors.New("a frame is malformed, or has too many fields")
	}
	err := proto.Unmarshal(frame, envelope)
	return envelope, weight, err
}
