package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"tutti/internal/contract/endpoint"
	"tutti/internal/contract/wire"
)

// A passage is a connection of its own between two sites' leaders, so that bulk data never holds up their session.
// A site that cannot dial asks the other to call back. Whichever dials says why in its first byte.
const forItself, calledBack = 1, 2

// These bound the passages with one partner: how many there are, how many begin in a second, and their bytes in a second.
const (
	mostPassages     = 2048
	passagesInSecond = 256
	passageBytes     = 1 << 30
)

var errNoPassage = errors.New("the partner is out of reach, or has too many passages")

type passages struct {
	open          chan struct{}
	starts, bytes *rate.Limiter
	// calledBack hands a connection to whoever waits for one.
	calledBack chan *passage
}

func newPassages() *passages {
	return &passages{
		make(chan struct{}, mostPassages), rate.NewLimiter(passagesInSecond, mostPassages), rate.NewLimiter(passageBytes, passageBytes/16), make(chan *passage),
	}
}

// A passage ends with its partnership, or with this replica's lead.
type passage struct {
	net.Conn
	ctx   context.Context
	end   func()
	bytes *rate.Limiter
}

// begin returns a passage that has no connection yet, or nil if there are too many.
func (a *abroad) begin() *passage {
	if !a.passages.starts.Allow() {
		return nil
	}
	select {
	case a.passages.open <- struct{}{}:
	default:
		return nil
	}
	ctx, cancel := context.WithCancel(a.ctx)
	return &passage{ctx: ctx, bytes: a.passages.bytes, end: sync.OnceFunc(func() {
		cancel()
		<-a.passages.open
	})}
}

func (p *passage) use(conn *tls.Conn) {
	p.Conn = conn
	context.AfterFunc(p.ctx, func() { conn.NetConn().Close() })
}

func (p *passage) Read(data []byte) (int, error) {
	n, err := p.Conn.Read(data)
	if err == nil {
		err = p.bytes.WaitN(p.ctx, n)
	}
	return n, err
}

func (p *passage) Write(data []byte) (int, error) {
	if err := p.bytes.WaitN(p.ctx, len(data)); err != nil {
		return 0, err
	}
	return p.Conn.Write(data)
}

// NetConn returns the connection below TLS, for a bulk call. The kernel moves its bytes, which need no bound.
func (p *passage) NetConn() net.Conn { return p.Conn.(*tls.Conn).NetConn() }

func (p *passage) Close() error {
	p.end()
	return nil
}

// Open returns a new passage to a partner's leader.
func (b *Border) Open(ctx context.Context, partner int) (net.Conn, error) {
	a, dialled := b.wayTo(partner)
	if a == nil {
		return nil, errNoPassage
	}
	if dialled != 0 {
		p := a.begin()
		if p == nil {
			return nil, errNoPassage
		}
		return p, b.dialPassage(ctx, a, dialled, p, forItself)
	}
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	select {
	case p := <-a.passages.calledBack:
		return p, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// wayTo returns the replica that was last heard, if this end has dialled it. Otherwise it asks that one to call back.
func (b *Border) wayTo(partner int) (_ *abroad, dialled int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	a := b.abroad[partner]
	if a == nil || a.speaker.Load() == 0 {
		return nil, 0
	}
	replica := int(a.speaker.Load())
	switch accepted, own := a.lines[replica-1][0], a.lines[replica-1][1]; {
	case own != nil:
		return a, replica
	case accepted != nil:
		select {
		case accepted.queue <- &wire.Envelope{Body: &wire.Envelope_CallBack{CallBack: true}}:
			return a, 0
		default:
		}
	}
	return nil, 0
}

// dialPassage closes p if it fails.
func (b *Border) dialPassage(ctx context.Context, a *abroad, replica int, p *passage, why byte) error {
	conn, err := b.shakeHands(ctx, a, replica, endpoint.PassageProtocol)
	if err == nil {
		p.use(conn)
		_, err = p.Write([]byte{why})
	}
	if err != nil {
		p.Close()
	}
	return err
}

func (b *Border) callBack(a *abroad, replica int) {
	if replica > len(a.Addresses) {
		return
	}
	if p := a.begin(); p != nil {
		go func() {
			defer p.Close()
			if b.dialPassage(a.ctx, a, replica, p, calledBack) == nil {
				b.Pass(a.Number, p)
			}
		}()
	}
}

// AcceptPassage serves a connection that has negotiated endpoint.PassageProtocol, until it ends.
func (b *Border) AcceptPassage(conn *tls.Conn) {
	a, _, err := b.identify(conn)
	if err != nil {
		return
	}
	p, why := a.begin(), make([]byte, 1)
	if p == nil {
		return
	}
	defer p.Close()
	p.use(conn)
	_ = conn.SetReadDeadline(time.Now().Add(connectTimeout)) // It fails only once reading does.
	if _, err := io.ReadFull(conn, why); err != nil || conn.SetReadDeadline(time.Time{}) != nil {
		return
	}
	if why[0] == forItself {
		b.Pass(a.Number, p)
		return
	}
	select {
	case a.passages.calledBack <- p:
		<-p.ctx.Done()
	case <-time.After(connectTimeout):
	}
}
