package tunnel

import (
	"bufio"
	"context"
	"crypto/rand"
	"crypto/subtle"
	"io"
	"net"
	"time"

	"tutti/internal/contract/tether"
	"tutti/internal/contract/wire"
)

// earliness is how long a caller waits for the script to listen, and a far piece that has ended for it to read.
// A caller is let in at once, so it will not try again by itself.
const earliness = 10 * time.Minute

// nobody is the caller in a roll call.
const nobody = -1

// A far end is gone once its machine has answered rollCalls in a row, with rollCallPause between them.
const (
	rollCalls     = 6
	rollCallPause = 5 * time.Second
)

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
			go e.awaitDeparture(ctx, visit.Hail.From, conn, func() { e.dismiss(visit) })
			e.serve(visit.Hail.From, e.watchSession(ctx, visit.Hail.From, e.newSession(conn, func() { e.dismiss(visit) }, false)))
		}
	case e == nil && visit.Hail.Again && visit.Hail.From != nobody:
		// The end of a script that is forgotten may still be delivering, and any answer would close its tunnel.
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

// awaitDeparture ends a tunnel whose far end is gone. That looks like an outage, until the far piece's
// machine has come to many meetings of its own, and to none of the tunnel's.
func (e *End) awaitDeparture(ctx context.Context, far int32, conn *tether.Conn, cut func()) {
	var first time.Time
	for answers := 0; sleep(ctx, rollCallPause); {
		if conn.Apart() == 0 {
			continue
		}
		answer, err := tether.Abroad(ctx, e.hail(nobody, far, rand.Text(), true))
		if err != nil {
			answers = 0
			continue
		}
		if answer.Close(); answers == 0 || conn.Apart() < time.Since(first) {
			answers, first = 0, time.Now()
		}
		if answers++; answers == rollCalls {
			cut()
		}
	}
}

func (e *End) dismiss(visit *wire.Visit) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if v, had := e.visitors[visit.Hail.From]; had && v.token == visit.Token {
		v.cut()
		delete(e.visitors, visit.Hail.From)
	}
}

func (e *End) serve(far int32, s *session) {
	defer s.Close()
	for c, err := s.accept(); err == nil; c, err = s.accept() {
		if e.places.TryAcquire(1) {
			go e.deliver(far, c)
		} else {
			c.refuse()
		}
	}
}

func (e *End) deliver(far int32, c *connection) {
	defer e.places.Release(1)
	received, free := e.receive(c.session, c.stream)
	defer free()
	arrived := bufio.NewReader(received)
	// A caller that has sent all and gone cannot be told of a failure, so it is heard however late that is.
	leftBytes := func() bool {
		if c.lastByte.Err() == nil {
			return false
		}
		_, err := arrived.Peek(1)
		return err == nil
	}
	// A stream that was cut short has nothing to read.
	broken := func() bool {
		_, err := arrived.Peek(1)
		return err != nil && err != io.EOF // A reset may wrap the tether's own.
	}
	for since := time.Now(); ; {
		ctx, cancel := context.WithTimeout(e.running, e.patience)
		conn, err := e.dial(ctx)
		if cancel(); err == nil {
			e.join(c, e.debts.add(far, conn.(*net.TCPConn)), arrived)
			return
		}
		if c.session.IsClosed() && broken() || time.Since(since) > e.patience && !leftBytes() || !rest(e.running, since) {
			c.refuse()
			return
		}
	}
}
