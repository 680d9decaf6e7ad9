package daemon

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"os"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/pki"
	"tutti/internal/contract/site"
	"tutti/internal/contract/tether"
	"tutti/internal/contract/wire"
	"tutti/internal/scripts/watchdog"
	"tutti/internal/server/login"
	"tutti/internal/server/slurmcli"
	"tutti/internal/upkeep/folder"
)

const (
	// A pilot's call is at most maxPilotCall bytes. It comes at least callRest after its last,
	// and the connection ends if none has come for pilotTimeout.
	maxPilotCall = 64 << 10
	callRest     = 5 * time.Millisecond
	pilotTimeout = 5 * time.Second
)

// openSlurm prepares a bridge's replica, and refuses to start one that could not work.
func (d *daemon) openSlurm(ctx context.Context) (err error) {
	cluster := d.Site.Group(d.Addr.Group)
	if cluster == nil || cluster.Slurm == nil {
		return nil
	}
	settings := *cluster.Slurm
	ticket := &wire.PilotTicket{
		Group: int32(cluster.Group), Addresses: d.credential.Schedulers[cluster.Group].Addresses, Authority: d.credential.AuthorityCertificate(),
	}
	host := &watchdog.Host{Boards: d.boards}
	if d.machine = host; settings.Rights == site.User {
		d.openLogin(ctx, settings, ticket, host)
		return nil
	}
	if settings.Program == "" {
		if settings.Program, err = os.Executable(); err != nil {
			return err
		}
	}
	d.slurm = slurmcli.New(settings, ticket)
	if settings.Rights == site.Operator {
		d.slurm.RunAs(folder.OwnUser())
	}
	if err := d.slurm.Check(); err != nil {
		return fmt.Errorf("the bridge to %s's Slurm cannot work: %w", cluster.Name, err)
	}
	return nil
}

// openLogin prepares a bridge that has a plain account. It starts whether or not the login node can be used, and warns of that.
func (d *daemon) openLogin(ctx context.Context, settings site.Slurm, ticket *wire.PilotTicket, host *watchdog.Host) {
	owner := folder.OwnUser()
	d.slurm = slurmcli.New(settings, ticket)
	link := login.NewLink(ctx, login.Bridge{
		Settings: settings, Prefix: d.slurm.Prefix(), Group: d.Addr.Group, Addresses: ticket.Addresses, Authority: ticket.Authority,
	}, d.log)
	d.slurm.UseLogin(link, owner)
	d.machine = &login.Machine{Link: link, Owner: owner, Local: host}
}

// admitPilots has a bridge's server take its pilots' calls too.
func (d *daemon) admitPilots(server *http.Server) {
	if d.slurm != nil {
		pki.AdmitPilots(server.TLSConfig)
		server.TLSNextProto[pki.PilotProtocol] = func(_ *http.Server, conn *tls.Conn, _ http.Handler) { d.servePilot(conn) }
	}
}

// servePilot hands calls to the loop, and hangs up if this replica cannot answer them.
// Anyone may call, so a caller never has more than two calls there.
func (d *daemon) servePilot(conn *tls.Conn) {
	answers, places, over := make(chan func() proto.Message, 2), make(chan struct{}, 2), make(chan struct{})
	defer close(over)
	go func() {
		defer conn.Close()
		for {
			select {
			case <-over:
				return
			case build := <-answers:
				if build == nil {
					return
				}
				orders := build().(*wire.PilotOrders)
				if _, err := protodelim.MarshalTo(conn, orders); err != nil || orders.Dismissed {
					return
				}
				<-places
			}
		}
	}()
	for reader := bufio.NewReader(conn); conn.SetDeadline(time.Now().Add(pilotTimeout)) == nil; time.Sleep(callRest) {
		word, life := &wire.PilotCall{}, d.life.Load()
		if (protodelim.UnmarshalOptions{MaxSize: maxPilotCall}).UnmarshalFrom(reader, word) != nil || life == nil || len(d.hooks.faults().Islands) > 0 {
			return
		}
		if word.PassOn && d.passOn(word, life, conn, reader) {
			return
		}
		if word.Passage != nil {
			d.servePilotsPassage(word, conn, reader)
			return
		}
		select {
		case places <- struct{}{}:
		case <-time.After(pilotTimeout):
			return
		}
		life.ask(word, answers)
	}
}

// passOn joins a pilot's connection to the leader, if that is another replica, and returns when either hangs up.
// The leader takes it for any pilot's, so the caller gains none of this replica's rights.
func (d *daemon) passOn(word *wire.PilotCall, life *life, conn *tls.Conn, calls *bufio.Reader) (passed bool) {
	ctx, cancel := context.WithTimeout(context.Background(), pilotTimeout)
	defer cancel()
	addresses, known, leader := d.network.Addresses(d.Addr.Group), make(chan int, 1), 0
	life.post(func() { known <- life.replica.Leader() })
	select {
	case leader = <-known:
	case <-ctx.Done():
	}
	config, err := pki.PilotTLS(d.credential.AuthorityCertificate(), d.Addr.Group)
	if err != nil || leader == 0 || leader == d.Addr.Replica || leader > len(addresses) {
		return false
	}
	word.PassOn = false
	onward, err := tether.At(addresses[leader-1], config, word)(ctx)
	if err != nil {
		return true
	}
	defer onward.Close()
	go func() {
		defer conn.Close()
		_, _ = io.Copy(conn, onward) // The pilot calls again.
	}()
	// Calls are copied one by one, so that none can ask to be passed on twice.
	for err == nil && conn.SetDeadline(time.Now().Add(pilotTimeout)) == nil && onward.SetWriteDeadline(time.Now().Add(tether.Patience)) == nil {
		if word.Passage != nil {
			tether.Relay(onward, &tether.Call{Conn: conn, In: calls})
			break
		}
		if err = (protodelim.UnmarshalOptions{MaxSize: maxPilotCall}).UnmarshalFrom(calls, word); err == nil {
			word.PassOn = false
			_, err = protodelim.MarshalTo(onward, word)
		}
	}
	return true
}
