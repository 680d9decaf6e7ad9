package step

import (
	"cmp"
	"context"
	"errors"
	"net"
	"syscall"
	"time"

	"tutti/internal/contract/wire"
)

// redial is the first pause before an endpoint is tried again.
const redial = 50 * time.Millisecond

// Dial tries an endpoint until it opens, has been shut for longer than late, or ctx ends.
func Dial(ctx context.Context, endpoint *wire.Endpoint, late time.Duration) (net.Conn, error) {
	return dial(ctx, net.Dialer{Control: giveUpSoon}, endpoint, late)
}

func dial(ctx context.Context, dialer net.Dialer, endpoint *wire.Endpoint, late time.Duration) (net.Conn, error) {
	config, err := Lock(endpoint.Key)
	if err != nil {
		return nil, err
	}
	for began := time.Now(); ; time.Sleep(min(redial+time.Since(began)/10, notice)) {
		conn, err := knock(ctx, dialer, endpoint.Address, config)
		if err == nil {
			return conn, nil
		}
		if lookup, ok := errors.AsType[*net.DNSError](err); ok && lookup.IsNotFound {
			// No failure of a node does that, so no stop of the job is to come.
			return nil, lostError{error: err, waited: true}
		}
		if ctx.Err() != nil {
			return nil, lostError{error: err}
		}
		if time.Since(began) > late && !outOfReach(err) {
			return nil, lostError{error: err, waited: late >= Patience}
		}
	}
}

// outOfReach reports whether a dial failed without any word from the node. Routes and firewalls
// of this machine fail one in many ways, such as EINVAL for a blackhole and EPERM for a rule.
func outOfReach(err error) bool {
	_, lookup := errors.AsType[*net.DNSError](err)
	errno, system := errors.AsType[syscall.Errno](err)
	return lookup || system && errno != syscall.ECONNREFUSED && errno != syscall.ECONNRESET
}

// open tries the endpoints of a way once, each through the one before.
func open(ctx context.Context, way []*wire.Endpoint) (net.Conn, *Link, error) {
	if err := ctx.Err(); err != nil {
		return nil, nil, err
	}
	lock, err := Lock(way[0].Key)
	if err != nil {
		return nil, nil, err
	}
	conn, err := knock(ctx, net.Dialer{}, way[0].Address, lock)
	if err != nil {
		return nil, nil, err
	}
	link, err := leadOn(ctx, conn, way[1:])
	return conn, link, err
}

// leadOn takes a connection through further endpoints. It closes it if that fails.
func leadOn(ctx context.Context, conn net.Conn, way []*wire.Endpoint) (*Link, error) {
	link := NewLink(conn, conn)
	for _, endpoint := range way {
		if _, err := ask(ctx, conn, link, &wire.Errand{Body: &wire.Errand_Onward{Onward: endpoint}}); err != nil {
			conn.Close()
			return nil, err
		}
	}
	return link, nil
}

// ask has an endpoint do an errand. If ctx ends, the connection is closed and the errand has failed, whatever the answer was.
func ask(ctx context.Context, conn net.Conn, link *Link, errand *wire.Errand) (*wire.Reception, error) {
	spare := context.AfterFunc(ctx, func() { conn.Close() })
	reception := &wire.Reception{}
	link.Send(errand)
	err := link.Receive(reception)
	if !spare() {
		err = cmp.Or(err, ctx.Err())
	}
	if err != nil {
		return nil, lostError{error: err}
	}
	if reception.Trouble != "" {
		return nil, lostError{error: errors.New(reception.Trouble)}
	}
	return reception, nil
}
