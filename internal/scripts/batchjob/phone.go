package batchjob

import (
	"bufio"
	"crypto/tls"
	"net"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"

	"tutti/internal/contract/pki"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/pilot"
)

const (
	// answerTimeout is how long a replica may say nothing. A leader answers each call by the next.
	answerTimeout = 3 * pilot.CallPeriod
	// redialPause follows a round of all the replicas.
	redialPause = 100 * time.Millisecond
)

// A phone keeps a connection to whichever replica leads the bridge. The others hang up.
type phone struct {
	addresses []string
	dialer    tls.Dialer
	// calls holds the latest call that has not been sent.
	calls chan *wire.PilotCall
}

func newPhone(ticket *wire.PilotTicket) (*phone, error) {
	config, err := pki.PilotTLS(ticket.Authority, int(ticket.Group))
	return &phone{
		addresses: ticket.Addresses, calls: make(chan *wire.PilotCall, 1),
		dialer: tls.Dialer{Config: config, NetDialer: &net.Dialer{Timeout: answerTimeout}},
	}, err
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
	for ; ; time.Sleep(redialPause) {
		for _, address := range p.addresses {
			if conn, err := p.dialer.Dial("tcp", address); err == nil {
				p.dropCall()
				recall()
				p.talk(conn, obey)
			}
		}
	}
}

func (p *phone) talk(conn net.Conn, obey func(*wire.PilotOrders)) {
	hungUp := make(chan struct{})
	go func() {
		defer close(hungUp)
		defer conn.Close()
		for reader := bufio.NewReader(conn); conn.SetDeadline(time.Now().Add(answerTimeout)) == nil; {
			orders := &wire.PilotOrders{}
			if protodelim.UnmarshalFrom(reader, orders) != nil {
				return
			}
			obey(orders)
		}
	}()
	for {
		select {
		case call := <-p.calls:
			_, _ = protodelim.MarshalTo(conn, call) // If the connection has failed, reading does too.
		case <-hungUp:
			return
		}
	}
}
