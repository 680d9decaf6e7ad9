package step

import (
	"context"
	"errors"
	"net"
	"syscall"
	"time"

	"tutti/internal/contract/wire"
)

// redial is the pause before an endpoint is tried again.
const redial = 50 * time.Millisecond

// A lostError is a node that is out of reach, or on which the job is being stopped.
type lostError struct{ error }

// Dial tries an endpoint that has been open until it opens, is known to be shut, or ctx ends.
func Dial(ctx context.Context, endpoint *wire.Endpoint) (net.Conn, error) {
	return dial(ctx, net.Dialer{Control: giveUpSoon}, endpoint, 0)
}

// dial is Dial for an endpoint that may take until late to open.
func dial(ctx context.Context, dialer net.Dialer, endpoint *wire.Endpoint, late time.Duration) (net.Conn, error) {
	config, err := Lock(endpoint.Key)
	if err != nil {
		return nil, err
	}
	for began := time.Now(); ; time.Sleep(redial) {
		conn, err := knock(ctx, dialer, endpoint.Address, config)
		if err == nil {
			return conn, nil
		}
		if ctx.Err() != nil || time.Since(began) > late && !outOfReach(err) {
			return nil, lostError{err}
		}
	}
}

// outOfReach reports whether a dial failed without any word from the node or about its name.
func outOfReach(err error) bool {
	if lookup, ok := errors.AsType[*net.DNSError](err); ok {
		return lookup.Temporary()
	}
	return errors.Is(err, syscall.ETIMEDOUT) || errors.Is(err, syscall.EHOSTUNREACH) || errors.Is(err, syscall.ENETUNREACH)
}

// ask has an endpoint lead a connection on.
func ask(ctx context.Context, conn net.Conn, link *Link, errand *wire.Errand) (*wire.Reception, error) {
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	reception := &wire.Reception{}
	link.Send(errand)
	if err := link.Receive(reception); err != nil {
		return nil, lostError{err}
	}
	if reception.Trouble != "" {
		return nil, lostError{errors.New(reception.Trouble)}
	}
	return reception, nil
}
