package tether

import (
	"bufio"
	"context"
	"time"
)

// Forward passes a call on towards its board, by whichever way answers first. It returns, and closes the connection, once either end has gone.
func Forward(c *Call, onward []Dialer) {
	defer c.Conn.Close()
	ctx, cancel := context.WithTimeout(context.Background(), Patience)
	defer cancel()
	if c.Bulk {
		_ = c.Conn.SetDeadline(time.Now().Add(Patience)) // It fails only once reading does.
	}
	spoke := make(chan bool, 1)
	go func() {
		spoke <- c.awaitWord() // An end says nothing before its welcome, so until then this is its leaving.
		cancel()
	}()
	wire := atAll(onward)(ctx)
	if wire == nil {
		return
	}
	defer wire.Close()
	_, _ = c.Conn.Write([]byte{1}) // The copy fails too.
	if c.Bulk {
		if <-spoke {
			_, _ = plain(wire).Write([]byte{plainMark}) // The copy fails too.
			go splice(c.Conn, wire, nil)
			splice(wire, c.Conn, c.Check)
		}
		return
	}
	go func() {
		defer c.Conn.Close()
		Relay(c.Conn, &Call{Conn: wire, In: bufio.NewReader(wire)})
	}()
	<-spoke
	Relay(wire, c)
}
