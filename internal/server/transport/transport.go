// Package transport carries envelopes between the processes of a site.
//
// Each pair that may talk keeps one TLS connection, used in both directions. An
// envelope's sender is the identity in that connection's certificate. Delivery is
// at most once, and envelopes for a peer that is out of reach are dropped: Raft
// and sessions repeat what matters.
//
// What a relay carries between a replica and an agent is also sealed from end to end.
package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/endpoint"
	"tutti/internal/contract/pki"
	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
	"tutti/internal/upkeep/folder"
)

// Protocol is the ALPN name that tells a peer's connection from an API client's.
// Its number is the stored format, since processes of two formats must not talk.
const Protocol = endpoint.PeerProtocol + "9"

// Config describes one process's end of the network.
type Config struct {
	Site *site.Site
	// Credential says which process this is, and where the replicas listen.
	Credential *pki.Credential
	// Salt goes into the keys of a replica's agents, so that its credential does not give them away.
	Salt string
	// Deliver is called on one goroutine for each peer. While it blocks, that
	// peer's connection is not read.
	Deliver func(from core.Addr, envelope *wire.Envelope)
	// HungUp follows a peer's last Deliver when its connection ends, unless another
	// has replaced it or the transport is closing.
	HungUp func(peer core.Addr)
	// Gone, if it is set, follows HungUp for a replica of this replica's group, if nothing listens at its address any more.
	Gone func(peer core.Addr)
	// Learned is called, on any goroutine, when Credential.Revoked has grown.
	Learned func()
	// KeptAddresses is where an agent's relays and arbiters listened when it last knew. KeepAddresses,
	// if it is set, is called on any goroutine when that has changed.
	KeptAddresses map[int]string
	KeepAddresses func(map[int]string)
	Log           *slog.Logger
}

// A Transport is safe for use by several goroutines.
type Transport struct {
	Config
	self core.Addr
	// cluster is nil for the parent.
	cluster *site.Cluster
	// links has an entry for each process that this one may talk to, and no other.
	links map[core.Addr]*link
	// agents has a replica's links to its agents again, in order, which is quicker.
	agents []*link
	// agentKeys holds the keys of the links to agents side by side, since a leader reads them all at every beat.
	agentKeys []atomic.Pointer[sharedKeys]

	ctx     context.Context
	cancel  context.CancelFunc
	dialers sync.WaitGroup

	placements placements
	// outgrown has room for one.
	outgrown chan struct{}
	moved    atomic.Pointer[func()]

	relays addressBook
	// secret and crowd are a replica's. It derives its agents' keys from the secret.
	secret []byte
	crowd  crowd
	// member is nil unless this is an agent of a cluster that has relays.
	member *member
	// district is an agent's, and port is nil unless that is a relay or an arbiter.
	district site.District
	port     *agentPort
}

// New starts dialling those peers that do not dial this process.
func New(config Config) (*Transport, error) {
	self := config.Credential.Addr
	secret, err := config.Credential.Secret("keys for agents" + config.Salt)
	if err != nil {
		return nil, err
	}
	t := &Transport{Config: config, self: self, cluster: config.Site.Group(self.Group), links: map[core.Addr]*link{}, secret: secret}
	t.placements.later, t.outgrown = map[int]*wire.Placement{}, make(chan struct{}, 1)
	t.ctx, t.cancel = context.WithCancel(context.Background())
	if self.Agent != 0 && t.cluster.Relayed() {
		t.member = &member{block: t.cluster.BlockOf(self.Agent), rota: newRota(crowdAround(t.Site, t.Credential.Directory, self.Group)), issuers: map[int]uint64{}, held: map[int]uint64{}}
	}
	if self.Agent != 0 {
		t.district, t.relays.addresses, t.relays.keep = t.cluster.DistrictOf(self.Agent), maps.Clone(config.KeptAddresses), config.KeepAddresses
		if t.listens(self.Agent) {
			t.port = &agentPort{}
		}
	}
	var replicas, agents []*link
	for _, peer := range t.candidates() {
		if !t.dials(self, peer) && !t.dials(peer, self) {
			continue
		}
		l := &link{peer: peer}
		if t.dials(self, peer) {
			l.nudge = make(chan struct{}, 1)
		}
		t.links[peer] = l
		if peer.Agent == 0 {
			l.keys = new(atomic.Pointer[sharedKeys])
			replicas = append(replicas, l)
		} else {
			agents = append(agents, l)
		}
	}
	t.agentKeys = make([]atomic.Pointer[sharedKeys], len(agents))
	for i, l := range agents {
		l.keys = &t.agentKeys[i]
	}
	t.startPool(replicas)
	t.startPool(agents)
	if self.Agent == 0 {
		t.agents = agents
	}
	if self.Agent == 0 && t.cluster != nil && t.cluster.Relayed() {
		go t.deriveAll()
	}
	t.listenAsBefore()
	for peer, l := range t.links {
		switch {
		case !t.dials(self, peer):
			if peer.Agent == 0 && t.ownPlacement(peer) != nil {
				t.dialers.Go(func() { t.keepAnnouncing(l) })
			}
		case peer.Agent != 0:
			t.dialers.Go(func() { t.keepAttached(l) })
		case t.visits():
			t.dialers.Go(func() { t.keepVisiting(l) })
		default:
			t.dialers.Go(func() { t.keepDialling(l) })
		}
	}
	return t, nil
}

// candidates lists the processes among which this one's peers are.
func (t *Transport) candidates() (addrs []core.Addr) {
	for group := range len(t.Site.Clusters) + 1 {
		addrs = append(addrs, folder.Replicas(t.Site, group)...)
	}
	if t.self.Agent == 0 {
		return append(addrs, folder.Agents(t.Site, t.self.Group)...)
	}
	for agent := t.district.First; agent <= t.district.Last; agent++ {
		addrs = append(addrs, t.agent(agent))
	}
	return addrs
}

// dials reports whether from may open a connection to to. Agents dial their cluster's
// replicas, their relays and their arbiters, and a cluster's replicas dial the parent's. Among
// replicas, the higher number dials the lower. No other pair may talk.
func (t *Transport) dials(from, to core.Addr) bool {
	switch {
	case to.Agent != 0:
		return from.Agent != 0 && t.needs(from.Agent, to.Agent)
	case from.Group == to.Group:
		return from.Agent != 0 || from.Replica > to.Replica
	default:
		return from.Agent == 0 && to.Group == core.ParentGroup
	}
}

// needs reports whether another agent is one's relay or arbiter. Both are of this agent's district, and one of them is this agent.
func (t *Transport) needs(agent, other int) bool {
	return t.relaysFor(other, agent) || t.district.IsArbiter(other) && slices.Contains(t.district.ArbitersOf(agent), other)
}

func (t *Transport) relaysFor(relay, agent int) bool {
	return t.member != nil && t.member.block.Has(agent) && t.member.block.IsRelay(relay)
}

// linkTo returns nil for a process that this one may not talk to.
func (t *Transport) linkTo(peer core.Addr) *link {
	if i := peer.Agent - 1; i >= 0 && i < len(t.agents) && t.agents[i].peer == peer {
		return t.agents[i]
	}
	return t.links[peer]
}

func (t *Transport) name(l *link) string { return folder.Name(t.Site, l.peer) }

// Send queues an envelope, or drops it. It never blocks.
func (t *Transport) Send(to core.Addr, envelope *wire.Envelope) {
	l := t.linkTo(to)
	if l == nil {
		return
	}
	if t.visits() && to.Agent == 0 {
		t.sendsToReplicas()
	}
	l.send(envelope)
}

// Accept serves a connection that has negotiated Protocol or MemberProtocol, until it ends.
func (t *Transport) Accept(conn *tls.Conn) {
	state := conn.ConnectionState()
	id, err := pki.Peer(&state)
	if id.Admin {
		conn.Close() // It has asked which protocol this is.
		return
	}
	if err == nil {
		err = t.Credential.Revoked.Check(id)
	}
	if errors.Is(err, pki.ErrRevoked) && id.Addr.Replica != 0 {
		t.dismiss(conn, id, []byte{welcome})
	}
	l := t.links[id.Addr]
	if err == nil && !id.IsUser() && t.Lone() && id.Addr.Peer == t.self.Peer && id.Addr.Replica > 1 {
		t.hearNewcomer(conn)
		return
	}
	if err == nil && !id.IsUser() && l != nil && t.self.Agent == 0 && !t.dials(id.Addr, t.self) {
		t.hearAnnouncement(l, conn)
		return
	}
	if err == nil && (id.IsUser() || l == nil || !t.dials(id.Addr, t.self)) {
		err = errors.New("its credential is not that of a process which dials this one")
	}
	if err == nil {
		_, err = conn.Write([]byte{welcome})
		err = errors.Join(err, t.detectDeath(l, conn.NetConn().(*net.TCPConn)))
	}
	if err != nil {
		t.Log.Warn("refused a peer", "identity", id, "from", conn.RemoteAddr(), "error", err)
		conn.Close()
		return
	}
	c := &connection{Conn: conn, id: id, visit: t.self.Agent == 0 && state.NegotiatedProtocol == MemberProtocol}
	if c.visit {
		defer t.countVisit(conn)()
	}
	t.serve(l, c)
}

// deliver takes an envelope from a link's connection.
func (t *Transport) deliver(l *link, c *connection, envelope *wire.Envelope) error {
	switch body := envelope.Body.(type) {
	case *wire.Envelope_Revocations:
		news, err := t.Credential.Revoked.Merge(body.Revocations.GetAll())
		t.Spread(news)
		return err
	case *wire.Envelope_Placement:
		t.takePlacement(l.peer, body.Placement)
	case *wire.Envelope_Join:
		if t.self.Agent == 0 && l.peer.Agent != 0 {
			t.welcomeAgent(l, body.Join)
		}
	case *wire.Envelope_Directory:
		if t.self.Agent != 0 {
			return t.learn(l, c, body.Directory)
		}
	default:
		t.open(l.peer, envelope)
		t.Deliver(l.peer, envelope)
	}
	return nil
}

// Close ends every connection. It gives what is queued a moment to leave, so
// that a leader which is stopping can hand over.
func (t *Transport) Close() {
	deadline := time.Now().Add(lingerFor)
	for _, l := range t.links {
		for l.sending() && time.Now().Before(deadline) {
			time.Sleep(time.Millisecond)
		}
	}
	t.cancel()
	t.dialers.Wait()
}
