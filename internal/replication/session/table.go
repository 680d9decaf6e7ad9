// Package session turns lossy envelopes into ordered, exactly-once sessions:
// between the parent's leader and each child's leader, and between a child's
// leader and each of its agents. It does no I/O, and is deterministic.
//
// A session lives only while its peer keeps echoing recent segments. So it
// ends soon after a cut in either direction, and a process that wakes from a
// pause ends it before it delivers anything stale. In a large cluster an agent's
// session goes through relays, whose beats take the place of those echoes.
package session

import (
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
	"tutti/internal/replication/relay"
)

// Timeout is how long a session lasts without proof that both directions work.
const Timeout = 2 * time.Second

// A Handler is the part of a core.StateMachine that sessions call.
type Handler interface {
	Connected(peer core.Peer)
	Receive(peer core.Peer, msg *wire.Message)
	Disconnected(peer core.Peer)
}

// Config describes one end of a set of sessions.
type Config struct {
	Site *site.Site
	Addr core.Addr
	// Term is the leader's Raft term, or zero for an agent.
	Term uint64
	// Numbered is a job number that the parent has reached.
	Numbered uint64
	World    core.World
	Handler  Handler
	// Suspect is told of a peer that leaves this end's segments unanswered.
	Suspect func(peer core.Addr)
	// Wall is given readings of the wall clocks of agents that are behind relays.
	Wall func(agent core.Addr, stamp *wire.Stamp)
}

// A Table holds the sessions of one leader for one term, or of one run of an
// agent. To end them all, drop the table.
//
// In each batch, its host calls Deliver for each segment, then Expire, then the
// state machine's Advance, then Flush. Only Deliver, Expire and Withdraw call the handler.
type Table struct {
	// narrowUntil is soon after a script was last slow to reach an agent.
	narrowUntil core.Time

	config Config
	links  links
	// expiries has a timer for each open session, and flushes one for each link.
	expiries, flushes timers.Queue

	// carrier is the hub or the member, if there is either.
	carrier carrier
	hub     *relay.Hub
	member  *relay.Member
	// ready lists the relayed links that have something to do.
	ready []*link
	// withdrawn is set while the links to schedulers neither send nor hear.
	withdrawn bool
	// They send nothing until hushedUntil.
	hushedUntil core.Time
	// heldSince is when the oldest batch that has yet to commit was made, or core.Never.
	heldSince core.Time
	saveTime  time.Duration
	// confirmedUntil is a leader's. Echoed is the latest of an agent's own times that a confirmed leader has echoed.
	confirmedUntil, echoed core.Time
}

// links holds a table's links to schedulers by their groups, and to its own agents by their numbers.
type links struct {
	group              int
	schedulers, agents []*link
	// partners are by their numbers.
	partners map[int]*link
}

func (ls *links) place(peer core.Peer) (list *[]*link, index int) {
	if peer.Agent == 0 {
		return &ls.schedulers, peer.Group
	}
	return &ls.agents, peer.Agent
}

func (ls *links) get(peer core.Peer) *link {
	if peer.Partner() != 0 {
		return ls.partners[peer.Partner()]
	}
	list, i := ls.place(peer)
	if i < 0 || i >= len(*list) || peer.Agent != 0 && peer.Group != ls.group {
		return nil
	}
	return (*list)[i]
}

func (ls *links) set(peer core.Peer, l *link) {
	if peer.Partner() != 0 {
		ls.partners[peer.Partner()] = l
		return
	}
	list, i := ls.place(peer)
	*list = append(*list, make([]*link, max(0, i+1-len(*list)))...)
	(*list)[i] = l
}

// NewTable returns a table that announces itself to its peers at the first Flush.
func NewTable(config Config) *Table {
	t := &Table{config: config, links: links{group: config.Addr.Group, partners: map[int]*link{}}, heldSince: core.Never}
	self := config.Addr.Peer
	switch {
	case self.Agent != 0 && config.Site.Group(self.Group).Relayed():
		t.becomeMember()
	case self.Agent != 0:
		t.add(core.Peer{Group: self.Group})
	case self.Group == core.ParentGroup:
		for _, cluster := range config.Site.Clusters {
			t.add(core.Peer{Group: cluster.Group})
		}
	case config.Site.Group(self.Group).Relayed():
		t.add(core.Peer{Group: core.ParentGroup})
		t.becomeHub()
	default:
		t.add(core.Peer{Group: core.ParentGroup})
		for i := range config.Site.Group(self.Group).Agents {
			t.add(core.Peer{Group: self.Group, Agent: i + 1})
		}
	}
	return t
}

func (t *Table) add(peer core.Peer) { t.newLink(peer).greet() }

func (t *Table) newLink(peer core.Peer) *link {
	l := &link{table: t, addr: core.Addr{Peer: peer}, word: t.newWord()}
	l.onExpiry, l.onFlush = l.end, l.flush
	t.links.set(peer, l)
	return l
}

// newWord returns a name for a session. Zero means none.
func (t *Table) newWord() uint64 { return t.config.World.Random() | 1 }

func (t *Table) now() core.Time { return t.config.World.Mono() }

// Session returns the open session with peer, or nil. A host that holds a
// message back keeps this with it, so that it cannot enter a later session.
func (t *Table) Session(peer core.Peer) *Session {
	if l := t.links.get(peer); l != nil {
		return l.session
	}
	return nil
}

// Quiet returns how long ago a peer was last shown to be alive with all of its messages
// delivered, if it ever was.
func (t *Table) Quiet(peer core.Peer) (time.Duration, bool) {
	// A leader asks this of every agent, and fetching all their links would take most of the time.
	switch l := t.links.get(peer); {
	case l != nil && t.hub != nil && (peer.Agent != 0 && t.hub.Present(peer.Agent) || l.relayed):
		proof := t.hub.Proof(peer.Agent)
		return t.now().Sub(proof), proof != 0
	case l != nil && l.session != nil:
		return t.now().Sub(l.session.upToDate), true
	case l != nil && l.upToDate != nil:
		return t.now().Sub(*l.upToDate), true
	}
	return 0, false
}

// Deliver takes a segment from the network.
func (t *Table) Deliver(from core.Addr, segment *wire.Segment) {
	if l := t.linkTo(from.Peer); l != nil && t.member == nil && !l.withdrawn() {
		l.deliver(from, segment, false, t.now())
	}
}

// Expire ends the sessions whose time is up.
func (t *Table) Expire() {
	t.expiries.Run(t.now())
	if t.hub != nil {
		t.hub.Expire()
	}
}

// SetHeld says since when a leader has had something to send that is not yet saved, or core.Never.
func (t *Table) SetHeld(since core.Time) { t.heldSince = since }

// SetSaveTime says how long a leader expects its next change to take to be saved.
func (t *Table) SetSaveTime(d time.Duration) { t.saveTime = d }

// SetConfirmed says when a leader proposed a write that has since committed. No other had been elected by then.
func (t *Table) SetConfirmed(proposed core.Time) {
	t.confirmedUntil = proposed.Add(core.LeaderConfirmedFor)
}

func (t *Table) confirmed() bool { return t.now() < t.confirmedUntil }

// lastHeartbeat is that of core.Neighbours.
func (t *Table) lastHeartbeat() core.Time {
	if t.member != nil {
		return max(t.echoed, t.member.Renewed())
	}
	return t.echoed
}

// Withdraw ends a leader's sessions with other schedulers and opens none, or lets them open again.
func (t *Table) Withdraw(withdrawn bool) {
	t.withdrawn = withdrawn
	for _, l := range t.links.toSchedulers() {
		switch {
		case l == nil:
		case l.session == nil:
			l.greet()
		case withdrawn:
			l.end()
		}
	}
}

// Hush holds back what is sent to other schedulers, for much less time than a session lasts.
func (t *Table) Hush(length time.Duration) { t.hushedUntil = max(t.hushedUntil, t.now().Add(length)) }

// Behind reports whether Expire has left some for later, as it does when there are thousands.
func (t *Table) Behind() bool { return t.hub != nil && t.hub.Behind() }

// Flush sends whatever is due, and returns the World.Mono time at which the
// table next needs Expire and Flush.
func (t *Table) Flush() core.Time {
	t.flushes.Run(t.now())
	next := t.flushRelayed()
	return min(next, t.flushes.Next(), t.expiries.Next())
}
