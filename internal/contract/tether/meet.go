package tether

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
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
	// farTurn has room for the handshakes of two ends that are each half the world away.
	farTurn = 3 * time.Second
	// TokenLength is that of crypto/rand's Text.
	TokenLength = 26
)

// ErrNoAnswer says that the other end has not come.
var ErrNoAnswer = errors.New("there was no answer")

// A Dialer calls one replica's board, and gives it the token.
type Dialer func(context.Context) (net.Conn, error)

// errNoReplica is the failure of a dialer for which its group has no replica at present.
var errNoReplica = errors.New("there is no such replica")

// Replicas returns a dialer for each replica that a group could ever have, beginning with the one that is so many after its first.
// Each looks its address up whenever it is called, so a tether follows a group that gains or moves replicas.
func Replicas(addresses func() []string, first int, at func(address string) Dialer) (all []Dialer) {
	for i := range core.MaxReplicas {
		all = append(all, func(ctx context.Context) (net.Conn, error) {
			if now := addresses(); i < len(now) {
				return at(now[(first+i)%len(now)])(ctx)
			}
			return nil, errNoReplica
		})
	}
	return all
}

// At returns the dialer of one address, which says hello and nothing more.
func At(address string, config *tls.Config, hello proto.Message) Dialer {
	return Saying(hello, func(ctx context.Context) (net.Conn, error) {
		// The replica may have moved from a machine that no longer answers.
		return (&tls.Dialer{Config: config, NetDialer: &net.Dialer{Timeout: FirstPatience}}).DialContext(ctx, "tcp", address)
	})
}

// Saying adds a hello to a dialer.
func Saying(hello proto.Message, dial Dialer) Dialer {
	return func(ctx context.Context) (net.Conn, error) {
		wire, err := dial(ctx)
		if err == nil {
			var frame bytes.Buffer
			_, _ = protodelim.MarshalTo(&frame, hello) // Its text came in a message.
			_, _ = frame.WriteTo(wire)                 // Reading fails too.
		}
		return wire, err
	}
}

// Visit is the visitor's end. It tries the replicas one at a time, so the choice among them is its own.
func Visit(ctx context.Context, replicas []Dialer) (*Conn, error) {
	return open(ctx, inTurn(replicas, turn))
}

// Host is the node's end. It waits at every replica.
func Host(ctx context.Context, replicas []Dialer) (*Conn, error) { return open(ctx, atAll(replicas)) }

// Abroad is either end of a visit between sites, for which every replica leads to one board.
func Abroad(ctx context.Context, replicas []Dialer) (*Conn, error) {
	return open(ctx, inTurn(replicas, farTurn))
}

// Lasting is either end of a tunnel between sites. Once the ends have met, it outlasts any outage, and fails only when ctx ends.
func Lasting(ctx context.Context, first, later []Dialer) (*Conn, error) {
	wire := within(FirstPatience, inTurn(first, farTurn))(ctx)
	if wire == nil {
		return nil, ErrNoAnswer
	}
	c := newConn(wideWindow)
	go c.keep(ctx, wire, inTurn(later, farTurn))
	return c, nil
}

// A meeting returns a connection to the other end, or nil once ctx has ended.
type meeting func(ctx context.Context) net.Conn

func within(patience time.Duration, meet meeting) meeting {
	return func(ctx context.Context) net.Conn {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		return meet(ctx)
	}
}

func inTurn(replicas []Dialer, each time.Duration) meeting {
	next := 0
	return func(ctx context.Context) net.Conn {
		for since := time.Now(); ctx.Err() == nil; {
			brief, cancel := context.WithTimeout(ctx, each)
			wire, err := call(brief, replicas[next%len(replicas)])
			cancel()
			if next++; err == nil {
				return wire
			}
			if !errors.Is(err, errNoReplica) {
				time.Sleep(min(max(pause, time.Since(since)/100), time.Second))
			}
		}
		return nil
	}
}

func atAll(replicas []Dialer) meeting {
	return func(ctx context.Context) net.Conn {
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
	}
}

func waitAt(ctx context.Context, dial Dialer, met chan<- net.Conn) {
	for rest := pause; ctx.Err() == nil; rest = min(2*rest, turn/2) {
		if wire, err := call(ctx, dial); err == nil {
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

// call returns a connection once the board has said that the other end is there.
func call(ctx context.Context, dial Dialer) (net.Conn, error) {
	wire, err := dial(ctx)
	if err != nil {
		return nil, err
	}
	keep := context.AfterFunc(ctx, func() { wire.Close() })
	if _, err := io.ReadFull(wire, make([]byte, 1)); !keep() || err != nil {
		wire.Close()
		return nil, ErrNoAnswer
	}
	return wire, nil
}

// open returns after the first meeting. Ctx bounds only that.
func open(ctx context.Context, meet meeting) (*Conn, error) {
	wire := within(FirstPatience, meet)(ctx)
	if wire == nil {
		return nil, ErrNoAnswer
	}
	c := newConn(window)
	go c.keep(context.WithoutCancel(ctx), wire, within(Patience, meet))
	return c, nil
}

// keep carries the stream from one meeting to the next.
func (c *Conn) keep(ctx context.Context, wire net.Conn, meet meeting) {
	defer close(c.over)
	for ; wire != nil; wire = meet(ctx) {
		c.update(func() { c.parted = time.Time{} })
		if err := c.carry(ctx, wire); err == nil || errors.Is(err, errFraming) {
			c.update(func() { c.lost = err })
			return
		}
		c.update(func() { c.parted = time.Now() })
	}
	c.update(func() { c.lost = cmp.Or(ctx.Err(), fmt.Errorf("%w for %s", ErrNoAnswer, Patience)) })
}
