package tether

import (
	"bufio"
	"context"
)

// Forward passes a call on towards its board, by whichever way answers first. It returns, and closes the connection, once either end has gone.
func Forward(c *Call, onward []Dialer) {
	defer c.Conn.Close()
	ctx, cancel := context.WithTimeout(context.Background(), Patience)
	defer cancel()
	spoke := make(chan struct{})
	go func() {
		_, _ = c.In.Peek(1) // An end says nothing before its welcome, so until then this is its leaving.
		cancel()
		close(spoke)
	}()
	wire := atAll(onward)(ctx)
	if wire == nil {
		return
	}
	defer wire.Close()
	_, _ = c.Conn.Write([]byte{1}) // The copy fails too.
	go func() {
		defer c.Conn.Close()
		Relay(c.Conn, &Call{Conn: wire, In: bufio.NewReader(wire)})
	}()
	<-spoke
	Relay(wire, c)
}
