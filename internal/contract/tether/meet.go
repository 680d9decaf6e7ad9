package tether

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"time"
)

// Protocol is the ALPN name under which either end calls a board.
const Protocol = "tutti-visit/1"

const (
	// FirstPatience is how long an end waits for the first meeting.
	FirstPatience = 6 * time.Second
	// Patience is how long it waits for each later one.
	Patience = 30 * time.Second
	// turn is how long a visitor waits at one replica, and pause comes between two calls that failed.
	turn, pause = 1500 * time.Millisecond, 50 * time.Millisecond
	// TokenLength is that of crypto/rand's Text.
	TokenLength = 26
)

// ErrNoAnswer says that the other end has not come.
var ErrNoAnswer = errors.New("there was no answer")

// A Dialer calls one replica's board, and gives it the token.
type Dialer func(context.Context) (net.Conn, error)

// Dialers returns one for each address, which says hello and nothing more.
func Dialers(addresses []string, config *tls.Config, hello []byte) (all []Dialer) {
	for _, address := range addresses {
		all = append(all, func(ctx context.Context) (net.Conn, error) {
			wire, err := (&tls.Dialer{Config: config}).DialContext(ctx, "tcp", address)
			if err == nil {
				_, _ = wire.Write(hello) // Reading fails too.
			}
			return wire, err
		})
	}
	return all
}

// Visit is the visitor's end. It tries the replicas one at a time, so the choice among them is its own.
func Visit(ctx context.Context, replicas []Dialer) (*Conn, error) {
	next := 0
	return open(ctx, func(ctx context.Context) net.Conn {
		for ; ctx.Err() == nil; time.Sleep(pause) {
			brief, cancel := context.WithTimeout(ctx, turn)
			wire := call(brief, replicas[next%len(replicas)])
			cancel()
			next++
			if wire != nil {
				return wire
			}
		}
		return nil
	})
}

// Host is the node's end. It waits at every replica.
func Host(ctx context.Context, replicas []Dialer) (*Conn, error) {
	return open(ctx, func(ctx context.Context) net.Conn {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		met := make(chan net.Conn)
		for _, dial := range replicas {
			go waitAt(ctx, dial, met)
		}
		select {
		case wire := <-met:
			return wire
		case <-ctx.Done():
			return nil
		}
	})
}

func waitAt(ctx context.Context, dial Dialer, met chan<- net.Conn) {
	for rest := pause; ctx.Err() == nil; rest = min(2*rest, turn/2) {
		if wire := call(ctx, dial); wire != nil {
			select {
			case met <- wire:
			case <-ctx.Done():
				wire.Close()
			}
			return
		}
		time.Sleep(rest)
	}
}

// call returns a connection once the board has said that the other end is there, or nil.
func call(ctx context.Context, dial Dialer) net.Conn {
	wire, err := dial(ctx)
	if err != nil {
		return nil
	}
	keep := context.AfterFunc(ctx, func() { wire.Close() })
	if _, err := io.ReadFull(wire, make([]byte, 1)); !keep() || err != nil {
		wire.Close()
		return nil
	}
	return wire
}

// open returns after the first meeting. Ctx bounds only that.
func open(ctx context.Context, meet func(context.Context) net.Conn) (*Conn, error) {
	within := func(ctx context.Context, patience time.Duration) net.Conn {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		return meet(ctx)
	}
	wire := within(ctx, FirstPatience)
	if wire == nil {
		return nil, ErrNoAnswer
	}
	c := newConn()
	go func() {
		defer close(c.over)
		err := c.carry(wire)
		for err != nil && !errors.Is(err, errFraming) {
			if wire = within(context.Background(), Patience); wire == nil {
				err = fmt.Errorf("%w for %s", ErrNoAnswer, Patience)
				break
			}
			err = c.carry(wire)
		}
		c.update(func() { c.lost = err })
	}()
	return c, nil
}
