package daemon

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"net/http"
	"os"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/pki"
	"tutti/internal/contract/wire"
	"tutti/internal/server/slurmcli"
)

const (
	// A pilot's call is at most maxPilotCall bytes. It comes at least callRest after its last,
	// and the connection ends if none has come for pilotTimeout.
	maxPilotCall = 64 << 10
	callRest     = 5 * time.Millisecond
	pilotTimeout = 5 * time.Second
)

// openSlurm prepares a bridge's replica, and refuses to start one that could not work.
func (d *daemon) openSlurm() (err error) {
	cluster := d.Site.Group(d.Addr.Group)
	if cluster == nil || cluster.Slurm == nil {
		return nil
	}
	settings := *cluster.Slurm
	if settings.Program == "" {
		if settings.Program, err = os.Executable(); err != nil {
			return err
		}
	}
	d.slurm = slurmcli.New(settings, &wire.PilotTicket{
		Group: int32(cluster.Group), Addresses: d.credential.Schedulers[cluster.Group].Addresses, Authority: d.credential.AuthorityCertificate(),
	})
	if err := d.slurm.Check(); err != nil {
		return fmt.Errorf("the bridge to %s's Slurm cannot work: %w", cluster.Name, err)
	}
	return nil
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
