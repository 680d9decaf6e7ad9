package tether

import (
	"context"
	"io"
	"net"
	"time"
)

// A bulk call is not numbered, and ends with any replica on its way. Its ends encrypt for themselves, so after the
// welcome each hop leaves TLS, and the kernel moves the bytes. TLS reads ahead, so nobody is sent a plain byte before
// it has sent plainMark, which shows that it has read its welcome.
const plainMark = 1

// checkPeriod is how often a replica asks whether a bulk call is still allowed.
const checkPeriod = 250 * time.Millisecond

// plain returns the connection below a call's TLS.
func plain(conn net.Conn) net.Conn { return conn.(interface{ NetConn() net.Conn }).NetConn() }

// Bulk is either end of a bulk call. It returns a plain connection once the other end has come, or nil once ctx has ended.
func Bulk(ctx context.Context, replicas []Dialer) net.Conn {
	for ctx.Err() == nil {
		// A replica that has stopped answers nothing, so each has only a turn.
		if wire := inTurn(replicas, farTurn)(ctx); wire != nil {
			if _, err := plain(wire).Write([]byte{plainMark}); err == nil {
				return plain(wire)
			}
			wire.Close()
		}
	}
	return nil
}

// awaitWord returns once a call has answered its welcome, and reports whether that was not by leaving.
func (c *Call) awaitWord() bool {
	if !c.Bulk {
		_, err := c.In.Peek(1)
		return err == nil
	}
	word := make([]byte, 1)
	_, err := io.ReadFull(plain(c.Conn), word)
	return err == nil && word[0] == plainMark
}

// splice copies one direction of a bulk call, until either end has gone or check, which may be nil, fails.
func splice(to, from net.Conn, check func() error) {
	to, from = plain(to), plain(from)
	defer to.Close()
	defer from.Close()
	_, _ = from.SetReadDeadline(time.Time{}), to.SetWriteDeadline(time.Time{}) // The ends notice a silence.
	done := make(chan struct{})
	go func() {
		defer close(done)
		_, _ = io.Copy(to, from) // The ends can tell.
	}()
	for ticks := time.Tick(checkPeriod); check == nil || check() == nil; {
		select {
		case <-done:
			return
		case <-ticks:
		}
	}
}
