// Package replica hosts a scheduler on a Raft group.
//
// Only the leader runs the scheduler. The rows that it changes in each batch are
// replicated, and what it says is held back until they are committed. Followers
// store rows, and keep the largest tables loaded in a scheduler that has not started.
package replica

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"

	"connectrpc.com/connect/v2"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/replication/clock"
	"tutti/internal/replication/detour"
	"tutti/internal/replication/replica/consensus"
	"tutti/internal/replication/replica/store"
)

// maxWaiting bounds the calls that the scheduler has not yet seen.
const maxWaiting = 1 << 17

// Replica is one process of a scheduler group. It is a core.Process.
type Replica struct {
	config Config
	store  *store.Store
	node   *consensus.Node
	clock  *clock.Clock
	router *detour.Router
	// A replica has a host if it leads, and otherwise a standby.
	host, standby *host
	// waiting holds the calls that the scheduler has not seen, oldest first.
	waiting []*core.Call
	closed  bool
	// outdated is set for good once the rows are known to be from a larger site.
	outdated bool
	// clockLogged is set once the log says that nothing vouches for the clocks.
	clockLogged bool
	// firstLed is when this process first knew of a leader.
	firstLed core.Time
}

// Open starts a replica. If its folder is empty or missing, it waits for the
// others to fill it.
func Open(config Config) (*Replica, error) {
	config.Log = cmp.Or(config.Log, slog.New(slog.DiscardHandler))
	identity := config.identity()
	data, err := store.Open(config.FS, config.Dir, identity)
	if err != nil {
		return nil, err
	}
	if data.Empty() && identity.Replicas == 1 {
		return nil, errors.Join(fmt.Errorf("%s is empty, and there is no other replica to fill it: "+
			"restore a backup, or create the site again", config.Dir), data.Close())
	}
	if data.WentBack() && identity.Replicas == 1 && !config.TrustDisk {
		return nil, errors.Join(consensus.ErrWentBack, data.Close())
	}
	if data.Inherited() {
		if err := consensus.CheckRows(data); err != nil {
			return nil, errors.Join(err, data.Close())
		}
	}
	router := detour.New(config.World, config.Site, config.Addr)
	r := &Replica{
		config: config,
		router: router,
		store:  data,
		clock:  clock.New(clock.Config{Site: config.Site, Addr: config.Addr, World: router, Saved: data.Clock(), Vouchers: config.Vouchers}),
		node: consensus.New(consensus.Config{
			Addr: config.Addr, Replicas: int(identity.Replicas), World: config.World, Store: data,
			Log: config.Log, TrustDisk: config.TrustDisk, LogBytes: cmp.Or(config.LogBytes, defaultLogBytes),
			Least: config.Least, Counter: config.Counter,
		}),
	}
	if r.node.Superseded() && identity.Replicas == 1 {
		return nil, errors.Join(consensus.ErrSuperseded, data.Close())
	}
	r.readLayouts()
	if r.outdated {
		return nil, errors.Join(errOutdated, data.Close())
	}
	data.Watch(watcher{r})
	return r, nil
}

// Leader returns the replica that is thought to lead, or 0.
func (r *Replica) Leader() int { return r.node.Leader() }

// Leads reports whether this replica has won the current term.
func (r *Replica) Leads() bool { return r.node.Leads() }

// Serving reports whether this replica leads and its scheduler has started.
func (r *Replica) Serving() bool { return r.host != nil && r.host.sessions != nil }

// Recovered reports whether this replica holds all that it did before it was
// started, and has its vote. Until then, the group may have one copy fewer than it should.
func (r *Replica) Recovered() bool { return r.node.Recovered() && r.node.Voting() }

// Ready reports whether it has recovered, and has loaded enough to lead at once. Until then, no other replica should be stopped.
func (r *Replica) Ready() bool {
	h := cmp.Or(r.host, r.standby)
	return r.Recovered() && (h != nil && h.caughtUp || r.outdated || r.node.Superseded())
}

// Empty reports whether this replica has no data at all, as after a lost disk.
func (r *Replica) Empty() bool { return r.store.Empty() }

// Deliver implements core.Process.
func (r *Replica) Deliver(neighbour core.Addr, envelope *wire.Envelope) {
	if r.closed {
		return
	}
	if neighbour.Partner() != 0 {
		r.fromPartner(neighbour, envelope)
		return
	}
	if neighbour.Peer != r.config.Addr.Peer && forSessions(cmp.Or(envelope.GetDetour().GetEnvelope(), envelope)) {
		r.node.HearGroup(neighbour.Group)
	}
	from, envelope := r.router.Receive(neighbour, envelope)
	r.clock.Observe(from, envelope.GetStamp())
	if msg := envelope.GetReplica(); msg != nil && from.Peer == r.config.Addr.Peer {
		r.node.Deliver(from.Replica, msg)
	}
	if envelope.GetRelayed().GetNoted() && from.Group == r.config.Addr.Group && from.Agent != 0 {
		r.config.World.Send(from, &wire.Envelope{Body: &wire.Envelope_Relayed{Relayed: &wire.Relayed{Noted: true}}})
	}
	if forSessions(envelope) && r.Serving() {
		r.host.deliver(from, envelope)
	}
}

// HungUp says, as part of a batch, that a connection to another process has
// closed. It is only a hint, which speeds up the replacement of a killed leader.
func (r *Replica) HungUp(with core.Addr) {
	if with.Peer == r.config.Addr.Peer {
		r.node.Suspect(with.Replica)
	}
}

// Gone follows HungUp, if nothing listens at the other process's address any more. It too is only a hint.
func (r *Replica) Gone(addr core.Addr) {
	if addr.Peer == r.config.Addr.Peer {
		r.node.Gone(addr.Replica)
	}
}

// Serve takes a client's call, as part of a batch.
func (r *Replica) Serve(call *core.Call) {
	switch {
	case r.closed:
		call.Done(nil, &core.NotLeaderError{Unseen: true})
	case len(r.waiting) >= maxWaiting:
		call.Done(nil, connect.NewError(connect.CodeResourceExhausted, "the scheduler is too far behind: try again shortly"))
	default:
		r.waiting = append(r.waiting, call)
	}
}

// Advance implements core.Process.
func (r *Replica) Advance() (core.Time, error) {
	if r.closed {
		return core.Never, errors.New("the replica is closed")
	}
	due := r.node.Advance()
	r.clock.SetLeader(r.node.Leader())
	if r.firstLed == 0 && r.node.Leader() != 0 {
		r.firstLed = r.config.World.Mono()
	}
	due = min(due, r.clock.Advance())
	if checkpoint := r.clock.Checkpoint(); checkpoint != nil {
		r.store.SetClock(checkpoint, r.node.DiskIsSpare())
	}
	if r.clock.Stepped() && r.host != nil {
		r.node.Resign("site time has jumped")
	}
	if r.host != nil && r.host.term != r.node.LeaderTerm() {
		r.dismiss(r.node.Leader())
	}
	if r.outdated {
		r.standAside()
	} else if r.host == nil && !r.node.Superseded() {
		r.standBy()
	}
	if r.host != nil {
		due = min(due, r.host.advance())
	} else if !r.node.Leads() {
		r.dismiss(r.node.Leader())
	}
	if r.node.Leads() && r.clock.Unchecked() {
		r.refuseForClock()
	}
	if h := cmp.Or(r.host, r.standby); h != nil && h.lags() {
		due = r.config.World.Mono()
	}
	if err := r.store.Err(); err != nil {
		r.dismiss(0)
		return core.Never, err
	}
	return due, nil
}

// standBy keeps a scheduler ready, and makes it the leader's once this replica leads.
func (r *Replica) standBy() {
	if r.standby == nil {
		r.standby = newHost(r)
		if r.store.SavedApplied() < r.store.Applied() {
			r.node.SaveRows()
		}
	}
	r.standby.follow()
	if term := r.node.LeaderTerm(); term != 0 && (r.clock.Ready() || r.clock.Unchecked()) {
		r.host, r.standby = r.standby, nil
		r.host.term = term
		r.node.SaveRows()
	}
}

// refuseForClock tells the callers of a leader why its scheduler has not started, and the log once.
func (r *Replica) refuseForClock() {
	if !r.clockLogged {
		r.clockLogged = true
		r.config.Log.Error("this scheduler has not started", "error", clock.ErrUnchecked)
	}
	for _, call := range r.waiting {
		call.Done(nil, connect.Errorf(connect.CodeUnavailable, "the scheduler of %s has not started: %v", r.config.Site.GroupName(r.config.Addr.Group), clock.ErrUnchecked))
	}
	r.waiting = nil
}

// dismiss discards the scheduler, if there is one, and turns away every call.
func (r *Replica) dismiss(leader int) {
	if leader == r.config.Addr.Replica {
		leader = 0
	}
	if r.host != nil {
		for _, call := range r.host.close() {
			call.Done(nil, &core.NotLeaderError{Leader: leader})
		}
		r.host = nil
	}
	for _, call := range r.waiting {
		call.Done(nil, &core.NotLeaderError{Leader: leader, Unseen: true})
	}
	r.waiting = nil
}

// Close hands over the lead, turns away open calls, and closes the disk once any
// write that has begun is over. No background work may finish afterwards.
func (r *Replica) Close() error {
	if r.closed {
		return nil
	}
	r.closed = true
	r.node.Resign("it is stopping")
	r.dismiss(0)
	r.dropStandby()
	return r.store.Close()
}
