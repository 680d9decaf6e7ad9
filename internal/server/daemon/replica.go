package daemon

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log"
	"net"
	"net/http"
	"syscall"
	"time"

	"connectrpc.com/connect/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"tutti/internal/contract/core"
	"tutti/internal/contract/endpoint"
	"tutti/internal/contract/tether"
	"tutti/internal/contract/wire"
	"tutti/internal/replication/replica"
	"tutti/internal/scheduling/bridge"
	"tutti/internal/scheduling/child"
	"tutti/internal/scheduling/lobby"
	"tutti/internal/scheduling/parent"
	"tutti/internal/server/gateway"
	"tutti/internal/server/transport"
	"tutti/internal/upkeep/folder"
)

// reopenPause is how long a replica whose disk has failed waits to try it again.
const reopenPause = time.Second

func (d *daemon) runReplica(ctx context.Context) error {
	if err := d.openSlurm(ctx); err != nil {
		return err
	}
	listener, err := net.Listen("tcp", cmp.Or(d.Listen, d.credential.Address(d.Addr)))
	if errors.Is(err, syscall.EADDRINUSE) {
		return fmt.Errorf("%w. Stop the program that has the port, which `ss -tanp` shows, or give %s's replicas other addresses in the site file",
			err, d.Site.GroupName(d.Addr.Group))
	} else if err != nil {
		return err
	}
	d.log.Info("listening", "address", listener.Addr())
	api := gateway.New(d.credential, d.Site, d.log, d.inbox.wake)
	api.SetInformed(d.home.HasRevoked(d.Folder))
	api.FollowPlacements(d.network.LaterPlacement)
	api.SeekWith(d.Seeker(d.credential))
	d.monitor = d.newMonitor(api)
	api.Admin("POST "+endpoint.RevocationsPath, d.serveRevocations)
	api.Admin("GET "+endpoint.BackupPath, d.serveBackup)
	api.Admin("POST "+endpoint.BackedUpPath, func(http.ResponseWriter, *http.Request) error { return d.home.NoteBackup() })
	api.Admin("GET "+endpoint.SiteFilePath, d.serveSiteFile)
	api.Admin("GET "+endpoint.SiteTimePath, d.serveSiteTime)
	server := d.newServer(api)
	d.admitPilots(server)
	d.admitPartners(server)
	defer server.Close()
	go func() {
		// Closing it on the way out must not hide why the replica is stopping.
		if err := server.ServeTLS(d.network.Guard(listener), "", ""); !errors.Is(err, http.ErrServerClosed) {
			d.stop(err)
		}
	}()
	if d.hooks != nil {
		go func() { d.stop(d.hooks.follow(func(*Faults) {})) }()
	}

	if d.network.Lone() && !d.listenForOthers(ctx) {
		return context.Cause(ctx)
	}

	// A disk that cannot be opened at the start is the operator's to look at. One
	// that fails later, as by filling up, may mend, and meanwhile callers are told.
	opened, err := d.liveOnce(ctx, api, d.TrustDisk)
	for opened && ctx.Err() == nil {
		d.log.Error("the replica has failed, and will start again", "error", err)
		pause, cancel := context.WithTimeout(ctx, reopenPause)
		api.SetState(d.Addr.Replica, false)
		_ = d.newWorld().drive(pause, &failedReplica{api: api, monitor: d.monitor, name: d.home.Name(), cause: err})
		cancel()
		_, err = d.liveOnce(ctx, api, false)
	}
	return err
}

// newServer serves peers and clients on one port. ALPN tells them apart, and a
// peer's connection then leaves HTTP altogether.
func (d *daemon) newServer(api http.Handler) *http.Server {
	server := apiServer(d.hooks.isolating(api), readPatience)
	server.TLSConfig = d.credential.ServerTLS()
	server.TLSConfig.NextProtos = []string{transport.Protocol, transport.MemberProtocol, tether.Protocol, "h2", "http/1.1"}
	server.TLSConfig.GetConfigForClient = d.network.Admit
	accept := func(_ *http.Server, conn *tls.Conn, _ http.Handler) { d.network.Accept(conn) }
	server.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){
		transport.Protocol: accept, transport.MemberProtocol: accept, tether.Protocol: d.serveBoard,
	}
	server.ErrorLog = log.New(&sparseLog{log: d.log}, "", 0)
	return server
}

// liveOnce runs the replica until ctx ends or it fails, and reports whether it
// could be opened.
func (d *daemon) liveOnce(ctx context.Context, api *gateway.Gateway, trustDisk bool) (bool, error) {
	w := d.newWorld()
	r, err := replica.Open(replica.Config{
		Site: d.roomy, Addr: d.Addr, World: w, Authority: d.credential.Revoked.Fingerprint(), FS: vfs.Default, Dir: d.home.Data(),
		NewScheduler: d.newScheduler, Log: d.log, TrustDisk: trustDisk, Vouchers: w,
		Least: d.Folder.LeastDescent(d.Site, d.credential), Counter: folder.Counter(d.Site, d.Addr.Group),
	})
	if err != nil {
		return false, fmt.Errorf("cannot open %s: %w", d.home.Data(), err)
	}
	d.life.Store(&life{w, r})
	err = w.drive(ctx, &servingReplica{Replica: r, api: api, monitor: d.monitor, mono: w.Mono})
	return true, errors.Join(err, r.Close())
}

func (d *daemon) newScheduler(env core.SchedulerEnv) core.Scheduler {
	scheduler := d.ofItsKind(env)
	if giver, ok := scheduler.(interface{ ShunSlurmsIDs() }); ok && !d.Site.ShortIDs {
		giver.ShunSlurmsIDs()
	}
	if sender, ok := scheduler.(interface{ DeliverWith(lobby.Deliverer) }); ok && d.Site.Notices.Set() {
		sender.DeliverWith(d.deliverer(env))
	}
	if holder, ok := scheduler.(revocationsFollower); ok {
		holder.FollowRevocations(d.credential.Revoked.All)
	}
	return scheduler
}

func (d *daemon) ofItsKind(env core.SchedulerEnv) core.Scheduler {
	if d.Addr.Group == core.ParentGroup {
		p := parent.New(env, d.Site)
		p.Observe(d.monitor.starts)
		return p
	}
	if d.slurm != nil {
		b := bridge.New(env, d.Site, d.Addr.Group, d.slurm)
		b.UseMachine(d.machine)
		return b
	}
	return child.New(env, d.Site, d.Addr.Group).WithPowerSwitch(d.powerSwitch(env))
}

// A servingReplica ends each batch with clients' calls, after the peers' envelopes.
type servingReplica struct {
	*replica.Replica
	api     *gateway.Gateway
	monitor *monitor
	calls   []*core.Call
	mono    func() core.Time
	// led is when it last knew of a leader.
	led core.Time
}

// electionPatience is how long calls wait for the end of an election. They then learn its result at once, where asking
// each replica in turn would find it later, and at a high rate would keep the replicas from electing.
const electionPatience = 300 * time.Millisecond

// holdsCalls returns when to look again, if they must wait.
func (s *servingReplica) holdsCalls() (until core.Time, holds bool) {
	if s.Leader() != 0 {
		s.led = s.mono()
		return core.Never, false
	} else if until = s.led.Add(electionPatience); s.led != 0 && s.mono() < until {
		return until, true
	}
	return core.Never, false
}

func (s *servingReplica) Advance() (core.Time, error) {
	until, holds := s.holdsCalls()
	if s.calls = s.calls[:0]; !holds {
		s.calls = s.api.Take(s.calls)
	}
	for _, call := range s.calls {
		s.Serve(call)
	}
	clear(s.calls)
	due, err := s.Replica.Advance()
	s.api.SetState(s.Leader(), s.Ready())
	if !s.Empty() {
		// It was filled by a peer, whose connection opened with the revocations, or it was there before any.
		s.api.SetInformed(true)
	}
	s.monitor.answer(s.Replica, err)
	if holds && s.Leader() != 0 {
		until = s.mono()
	}
	return min(due, until), err
}

// A failedReplica hears nothing, and refuses every call with the cause.
type failedReplica struct {
	api     *gateway.Gateway
	monitor *monitor
	name    string
	cause   error
}

func (f *failedReplica) Deliver(core.Addr, *wire.Envelope) {}

func (f *failedReplica) Advance() (core.Time, error) {
	for _, call := range f.api.Take(nil) {
		call.Done(nil, connect.Errorf(connect.CodeUnavailable, "%s is out of service: %v", f.name, f.cause))
	}
	f.monitor.answer(nil, f.cause)
	return core.Never, nil
}
