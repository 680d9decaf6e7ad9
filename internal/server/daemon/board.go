package daemon

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/pki"
	"tutti/internal/contract/tether"
	"tutti/internal/contract/wire"
	"tutti/internal/server/login"
)

// largestPassage bounds a call's first word, in bytes.
const largestPassage = 256

// serveBoard takes a call from this site: a user's, one from this cluster's own processes, or one that a cluster passes on to the parent.
func (d *daemon) serveBoard(_ *http.Server, conn *tls.Conn, _ http.Handler) {
	state := new(conn.ConnectionState())
	id, err := pki.Peer(state)
	if err != nil || id.Monitor {
		return
	}
	call, passage := d.hearCall(conn, fmt.Sprint(id), func() error {
		_, err := d.credential.Revoked.Caller(state)
		return err
	})
	switch atParent := d.Addr.Group == core.ParentGroup; {
	case call == nil:
	case id.IsUser():
		call.Side, call.Bulk = tether.VisitorSide, false
		d.pass(call, &wire.Passage{Token: passage.Token, Abroad: atParent})
	case atParent && id.Addr.Agent == 0 && passage.Abroad, !atParent && id.Addr.Group == d.Addr.Group:
		d.pass(call, passage)
	}
}

// servePartnersPassage takes a call from another site. It can go no further than this board.
func (d *daemon) servePartnersPassage(partner int, conn net.Conn) {
	if call, passage := d.hearCall(conn, fmt.Sprint("partner ", partner), func() error { return nil }); call != nil {
		d.pass(call, acrossBorder(passage))
	}
}

// acrossBorder returns what another site is told of a call.
func acrossBorder(p *wire.Passage) *wire.Passage {
	return &wire.Passage{Token: p.Token, Abroad: true, Hail: p.Hail, Bulk: p.Bulk, Sends: p.Sends}
}

// servePilotsPassage takes a call that anyone could have made. It leaves the cluster only if the bridge knows the pilot, or the transfer.
func (d *daemon) servePilotsPassage(word *wire.PilotCall, conn net.Conn, in *bufio.Reader) {
	if word.Passage.Bulk {
		if machine, _ := d.machine.(*login.Machine); machine == nil || !machine.Expects(word.Passage) {
			return
		}
	} else if word.Passage.Abroad {
		if orders, _ := d.askLeader(word).(*wire.PilotOrders); orders == nil || orders.Dismissed {
			return
		}
	}
	d.pass(&tether.Call{Token: word.Passage.Token, Side: sideOf(word.Passage), Conn: conn, In: in, Bulk: word.Passage.Bulk}, word.Passage)
}

// hearCall reads a call's first word, and returns nil if there is none.
func (d *daemon) hearCall(conn net.Conn, caller string, check func() error) (*tether.Call, *wire.Passage) {
	guard := guarded{conn, check, d.hooks}
	in, passage := bufio.NewReader(guard), &wire.Passage{}
	_ = conn.SetDeadline(time.Now().Add(tether.FirstPatience)) // It fails only once reading does.
	if (protodelim.UnmarshalOptions{MaxSize: largestPassage}).UnmarshalFrom(in, passage) != nil || len(passage.Token) != tether.TokenLength {
		return nil, nil
	}
	return &tether.Call{Token: passage.Token, Side: sideOf(passage), Caller: caller, Conn: conn, In: in, Bulk: passage.Bulk, Check: guard.refusal}, passage
}

// sideOf is for a call that is not a user's.
func sideOf(passage *wire.Passage) tether.Side {
	return tether.Side(passage.Abroad && passage.Hail != nil || passage.Sends)
}

// pass takes a call one step nearer to its board: from a cluster to its parent, and from there to the job's home.
func (d *daemon) pass(call *tether.Call, passage *wire.Passage) {
	switch {
	case !passage.Abroad:
		d.board.Serve(call)
	case d.Addr.Group != core.ParentGroup:
		tether.Forward(call, d.waysTo(core.ParentGroup, passage))
	case passage.Partner != 0:
		open := func(ctx context.Context) (net.Conn, error) { return d.border.Open(ctx, int(passage.Partner)) }
		tether.Forward(call, []tether.Dialer{tether.Saying(acrossBorder(passage), open)})
	default:
		switch d.askLeader(passage).(type) {
		case *tuttiv1.VisitResponse:
			d.board.Serve(call)
		case *tuttiv1.PieceRun: // The piece that it wants has ended.
			d.board.TurnAway(call)
		}
	}
}

// askLeader returns the scheduler's answer, or nil if it refuses or this replica does not lead.
func (d *daemon) askLeader(request proto.Message) proto.Message {
	life, answers := d.life.Load(), make(chan func() proto.Message, 1)
	if life == nil {
		return nil
	}
	life.ask(request, answers)
	select {
	case build := <-answers:
		if build != nil {
			return build()
		}
	case <-time.After(tether.FirstPatience):
	}
	return nil
}

// ask hands a request to the loop. Answers, which must have room, gets what builds the reply, or nil.
func (l *life) ask(request proto.Message, answers chan<- func() proto.Message) {
	call := &core.Call{Request: request, Done: func(build func() proto.Message, err error) {
		if err != nil {
			build = nil
		}
		answers <- build
	}}
	l.post(func() { l.replica.Serve(call) })
}

// A guarded reader fails once its caller is revoked, or a test has cut this process off.
type guarded struct {
	io.Reader
	check func() error
	hooks *hooks
}

func (g guarded) Read(data []byte) (int, error) {
	n, err := g.Reader.Read(data)
	if refusal := g.refusal(); refusal != nil {
		return 0, refusal
	}
	return n, err
}

func (g guarded) refusal() error {
	if len(g.hooks.faults().Islands) > 0 {
		return net.ErrClosed
	}
	return g.check()
}

// boards returns the ways to this process's own cluster's replicas.
func (d *daemon) boards(passage *wire.Passage) []tether.Dialer {
	return d.waysTo(d.Addr.Group, passage)
}

// waysTo begins with any replica, so that they share the load.
func (d *daemon) waysTo(group int, passage *wire.Passage) []tether.Dialer {
	addresses := func() []string { return d.network.Addresses(group) }
	return tether.Replicas(addresses, rand.IntN(len(addresses())), func(address string) tether.Dialer {
		return wayAt(address, d.credential, group, passage)
	})
}

func wayAt(address string, credential *pki.Credential, group int, passage *wire.Passage) tether.Dialer {
	config := credential.ClientTLS(group)
	config.NextProtos = []string{tether.Protocol}
	return tether.At(address, config, passage)
}
