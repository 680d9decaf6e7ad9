package tunnel

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"time"

	"golang.org/x/sync/singleflight"

	"tutti/internal/contract/tether"
)

// absence is how long a connection waits for a piece whose machine says that it is not running. All start within 5 s.
const absence = 15 * time.Second

// usualMeeting is how long a far piece's machine may take to answer, with no fault.
const usualMeeting = 3 * time.Second

var errNotRunning = errors.New("the piece is not running")

// A mouth is the port that stands for one far piece.
type mouth struct {
	*End
	to int32
	// opening guards session, and has the connections that wait for a new one share its fate.
	opening singleflight.Group
	session *session
}

// Lead has a listener's connections carried to a far piece, until the script ends. It then closes the listener and the claim on its port.
func (e *End) Lead(to int32, listener *net.TCPListener, claim io.Closer) {
	m := &mouth{End: e, to: to}
	woken := make(chan struct{})
	context.AfterFunc(e.running, func() {
		_ = listener.SetDeadline(time.Now()) // It is open.
		close(woken)
	})
	e.mouths.Go(func() {
		defer claim.Close()
		defer listener.Close()
		for e.running.Err() == nil {
			m.take(listener)
		}
		// A script can connect, write and end before its connection is taken.
		<-woken
		_ = listener.SetDeadline(time.Now().Add(shortLinger)) // As above.
		for i := 0; i < mostConnections && hasCaller(listener); i++ {
			m.take(listener)
		}
	})
}

func (m *mouth) take(listener *net.TCPListener) {
	if conn, err := listener.AcceptTCP(); err != nil {
		rest(m.running, time.Now()) // The script has ended, or there are no descriptors.
	} else if m.places.TryAcquire(1) {
		go m.carry(m.debts.add(m.to, conn))
	} else {
		m.debts.add(m.to, conn).refuse()
	}
}

func hasCaller(listener *net.TCPListener) bool {
	return infoOf(listener).Unacked > 0 // For a listener, that is the length of its queue.
}

func (m *mouth) carry(d *debt) {
	defer m.places.Release(1)
	s, err, _ := m.opening.Do("", func() (_ any, err error) {
		if m.session == nil || m.session.IsClosed() {
			m.session, err = m.open()
		}
		return m.session, err
	})
	if err != nil {
		d.refuse()
	} else if c, err := s.(*session).open(m.life); err != nil {
		d.refuse()
	} else {
		arrived, free := m.receive(c.session, c.stream)
		defer free()
		m.join(c, d, arrived)
	}
}

// open waits out any outage, as a connection that was open would.
func (m *mouth) open() (*session, error) {
	opening, done := context.WithCancel(m.life)
	defer done()
	due := time.Now().Add(usualMeeting)
	m.watch(opening, m.to, func() time.Duration { return time.Since(due) })
	for since := time.Now(); ; {
		asked := time.Now()
		s, err := m.meet()
		if errors.Is(err, errNotRunning) {
			done()
		}
		// Only prompt answers show an absence. A slow one may be from a machine that has stalled, and forgotten the call.
		if time.Since(asked) >= tether.FirstPatience {
			since = time.Now()
		}
		if err == nil || time.Since(since) > absence || !rest(m.life, since) {
			return s, err
		}
	}
}

func (m *mouth) meet() (*session, error) {
	token := rand.Text()
	ctx, cut := context.WithCancel(m.life)
	conn, err := tether.Lasting(ctx, m.hail(m.piece, m.to, token, false), m.hail(m.piece, m.to, token, true))
	if err == nil {
		if _, refused := io.ReadFull(conn, make([]byte, 1)); refused == nil {
			go m.awaitDeparture(ctx, m.to, conn, cut)
			return m.watchSession(ctx, m.to, m.newSession(conn, cut, true)), nil
		}
		conn.Close()
		err = errNotRunning
	}
	cut()
	return nil, err
}
