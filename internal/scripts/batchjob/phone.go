package batchjob

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"

	"tutti/internal/contract/pki"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/pilot"
)

const (
	// answerTimeout is how long a replica may say nothing. A leader answers each call by the next.
	answerTimeout = 3 * pilot.CallPeriod
	// loginTimeout takes its place through a login node, which may be far from the replicas and share its link with copies.
	loginTimeout = 8 * pilot.CallPeriod
	// redialPause follows a round of all the replicas.
	redialPause = 100 * time.Millisecond
)

// A phone keeps a connection to whichever replica leads the bridge. The others hang up, unless the phone
// has found one out of reach, or all have hung up. The leader may then be that one, or be newer than the ticket, so it asks them to pass its calls on.
type phone struct {
	ticket *wire.PilotTicket
	dialer tls.Dialer
	// calls holds the latest call that has not been sent.
	calls chan *wire.PilotCall
}

func newPhone(ticket *wire.PilotTicket) (*phone, error) {
	config, err := pki.PilotTLS(ticket.Authority, int(ticket.Group))
	timeout := answerTimeout
	if ticket.AddressFile != "" {
		timeout = loginTimeout
	}
	return &phone{
		ticket: ticket, calls: make(chan *wire.PilotCall, 1),
		dialer: tls.Dialer{Config: config, NetDialer: &net.Dialer{Timeout: timeout}},
	}, err
}

// dial calls one replica, through the login node if the ticket says so.
func (p *phone) dial(ctx context.Context, replica int) (net.Conn, error) {
	addresses := p.ticket.Addresses
	if p.ticket.AddressFile != "" {
		text, err := os.ReadFile(p.ticket.AddressFile)
		if addresses = strings.Fields(string(text)); len(addresses) < len(p.ticket.Addresses) {
			return nil, cmp.Or(err, io.ErrUnexpectedEOF)
		}
	}
	return p.dialer.DialContext(ctx, "tcp", addresses[replica])
}

func (p *phone) call(call *wire.PilotCall) {
	p.dropCall()
	p.calls <- call
}

func (p *phone) dropCall() {
	select {
	case <-p.calls:
	default:
	}
}

// run never returns. It asks for a fresh call on each connection, since an old one has an old clock.
func (p *phone) run(recall func(), obey func(*wire.PilotOrders)) {
	for unreached, unanswered := make([]bool, len(p.ticket.Addresses)), false; ; time.Sleep(redialPause) {
		answered := false
		for i := range unreached {
			conn, err := p.dial(context.Background(), i)
			if err == nil {
				p.dropCall()
				recall()
				err = p.talk(conn, unanswered || slices.Contains(unreached, true), func(orders *wire.PilotOrders) {
					answered, unanswered = true, false
					obey(orders)
				})
			}
			unreached[i] = !errors.Is(err, io.EOF)
		}
		unanswered = !answered
	}
}

// talk returns what ended the connection.
func (p *phone) talk(conn net.Conn, passOn bool, obey func(*wire.PilotOrders)) error {
	hungUp := make(chan error, 1)
	go func() {
		defer close(hungUp)
		defer conn.Close()
		for reader := bufio.NewReader(conn); conn.SetDeadline(time.Now().Add(p.dialer.NetDialer.Timeout)) == nil; {
			orders := &wire.PilotOrders{}
			if err := protodelim.UnmarshalFrom(reader, orders); err != nil {
				hungUp <- err
				return
			}
			obey(orders)
		}
	}()
	for {
		select {
		case call := <-p.calls:
			call.PassOn, passOn = passOn, false
			_, _ = protodelim.MarshalTo(conn, call) // If the connection has failed, reading does too.
		case err := <-hungUp:
			return err
		}
	}
}

// callOnce returns one replica's answer to a call, which it may pass on, or nil.
func callOnce(ticket *wire.PilotTicket, replica int, call *wire.PilotCall) (answer *wire.PilotOrders) {
	p, err := newPhone(ticket)
	if err != nil {
		return nil
	}
	conn, err := p.dial(context.Background(), replica)
	if err != nil {
		return nil
	}
	p.call(call)
	_ = p.talk(conn, true, func(orders *wire.PilotOrders) { // Only the answer matters.
		answer = orders
		conn.Close()
	})
	return answer
}
