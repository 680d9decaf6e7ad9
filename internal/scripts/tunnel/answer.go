package tunnel

import (
	"context"
	"crypto/subtle"
	"net"
	"time"

	"github.com/libp2p/go-yamux/v5"

	"tutti/internal/contract/tether"
	"tutti/internal/contract/wire"
)

// earliness is how long a connection waits for the script to listen. Its caller, which was let in at once, will not try again by itself.
const earliness = 10 * time.Minute

// A visitor is a tunnel from a far piece.
type visitor struct {
	token string
	cut   context.CancelFunc
}

// Answer serves a far piece's visit, for as long as its tunnel lasts. E is nil if the node runs no script of the job.
func Answer(e *End, visit *wire.Visit, boards Boards) {
	ways := boards(PassageOf(visit))
	ctx, known := e.admit(visit)
	switch {
	case ctx != nil:
		defer e.dismiss(visit)
		if conn, err := tether.Lasting(ctx, ways, ways); err == nil {
			_, _ = conn.Write([]byte{1}) // The session fails too.
			e.serve(e.newSession(conn, func() { e.dismiss(visit) }, false))
		}
	case !known:
		if conn, err := tether.Abroad(context.Background(), ways); err == nil {
			conn.Close()
		}
	}
}

// admit returns the context of a new tunnel, or reports whether the visit repeats that of a live one.
func (e *End) admit(visit *wire.Visit) (_ context.Context, known bool) {
	hail := visit.Hail
	if e == nil || subtle.ConstantTimeCompare([]byte(hail.Word), []byte(e.word)) != 1 || hail.To != e.piece || hail.From < 0 || int(hail.From) >= e.pieces {
		return nil, false
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	last, had := e.visitors[hail.From]
	if known = had && last.token == visit.Token; known || hail.Again {
		return nil, known
	} else if had {
		last.cut()
	}
	ctx, cut := context.WithCancel(e.life)
	e.visitors[hail.From] = visitor{visit.Token, cut}
	return ctx, false
}

func (e *End) dismiss(visit *wire.Visit) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if v, had := e.visitors[visit.Hail.From]; had && v.token == visit.Token {
		v.cut()
		delete(e.visitors, visit.Hail.From)
	}
}

func (e *End) serve(s *session) {
	for stream, err := s.AcceptStream(); err == nil; stream, err = s.AcceptStream() {
		if e.places.TryAcquire(1) {
			go e.deliver(s, stream)
		} else {
			_ = stream.Reset() // It fails only if the session has.
		}
	}
}

func (e *End) deliver(s *session, stream *yamux.Stream) {
	defer e.places.Release(1)
	ctx, cancel := context.WithTimeout(e.running, earliness)
	defer cancel()
	for since := time.Now(); ; {
		if conn, err := (&net.Dialer{}).DialContext(ctx, "tcp", e.own); err == nil {
			e.join(conn.(*net.TCPConn), stream)
			return
		}
		if s.IsClosed() || !rest(ctx, since) {
			_ = stream.Reset() // It fails only if the session has.
			return
		}
	}
}
