package session

import (
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/replication/relay"
)

// A session that goes through relays has no heartbeat of its own. The hub ends the leader's
// side when the agent falls silent. Each side refuses a segment that was long on its way.
const (
	// An agent probes a leader that has said nothing for relayedPatience, or up to twice that. A leader that has
	// the session reads its clock more often than that.
	relayedPatience = 2 * time.Minute
	// hubAckDelay is long because most reports lead to an order, which takes the acknowledgement along.
	hubAckDelay = 400 * time.Millisecond
	// The wait before a segment is repeated doubles at every other try, up to mostDoublings times.
	mostDoublings = 2
	// flushesPerBatch keeps a word to every agent from holding up the leader's loop.
	flushesPerBatch = 2048
	// promptDelay is the most that a reading of a wall clock may have been delayed.
	promptDelay = 500 * time.Millisecond
)

// A carrier is a relay.Hub or a relay.Member.
type carrier interface {
	Carry(to core.Addr, segment *wire.Segment, tries int)
	Patience() time.Duration
	Flush() core.Time
}

func (t *Table) becomeHub() {
	c := &t.config
	t.hub = relay.NewHub(relay.HubConfig{
		Cluster: c.Site.Group(c.Addr.Group), Term: c.Term, Network: c.World, Sessions: relayedSessions{t}, Suspect: c.Suspect,
		Confirmed: t.confirmed,
	})
	t.carrier = t.hub
}

func (t *Table) becomeMember() {
	c := &t.config
	t.member = relay.NewMember(c.World, c.Site.Group(c.Addr.Group), c.Addr.Agent, relayedSessions{t})
	t.carrier = t.member
	t.newLink(core.Peer{Group: c.Addr.Group}).relayed = true
}

// linkTo returns the link to a peer, or nil if it is none. A hub's links are made as they are needed.
func (t *Table) linkTo(peer core.Peer) *link {
	l, self := t.links.get(peer), t.config.Addr
	if l == nil && t.hub != nil && peer.Group == self.Group && peer.Agent > 0 && peer.Agent <= len(t.hub.Cluster.Agents) {
		l = t.newLink(peer)
		l.relayed = true
	}
	return l
}

// DeliverRelayed takes what has come from a relay, or for one.
//
// While a cluster grows to need relays, some of its processes have the old site file.
// So a leader takes agents by either way, and an agent without relays greets a leader that asks for it.
func (t *Table) DeliverRelayed(from core.Addr, r *wire.Relayed) {
	switch self := t.config.Addr; {
	case from.Group != self.Group || self.Group == core.ParentGroup:
	case t.member != nil:
		t.member.Deliver(from, r)
	case self.Agent == 0:
		if t.hub == nil {
			t.becomeHub()
		}
		t.hub.Deliver(from.Agent, r)
	case from.Agent == 0 && r.Beat != nil:
		if l := t.links.get(from.Peer); l.session == nil || l.term < r.Beat.Term {
			l.send(from, &wire.Segment{From: l.word}, false, t.now())
		}
	}
}

func (t *Table) enlist(l *link) {
	if !l.ready {
		l.ready, t.ready = true, append(t.ready, l)
	}
}

// flushRelayed sends what is due through relays, and returns when more will be.
func (t *Table) flushRelayed() core.Time {
	if t.carrier == nil {
		return core.Never
	}
	now, n := t.now(), min(len(t.ready), flushesPerBatch)
	for _, l := range t.ready[:n] {
		l.ready = false
		if l.relayed {
			l.flushRelayed(now)
		}
	}
	t.ready = t.ready[n:]
	next := t.carrier.Flush()
	if len(t.ready) > 0 {
		return now
	}
	return next
}

// flushRelayed leaves an idle link without any timer.
func (l *link) flushRelayed(now core.Time) {
	next := core.Never
	switch s := l.session; {
	case s == nil:
	case s.expiresAt() <= now:
		l.table.expiries.Set(&l.expiry, now, l.onExpiry)
	default:
		next = s.flush(now)
		next = min(next, s.expiresAt())
	}
	if next == core.Never {
		l.table.flushes.Stop(&l.nextFlush)
	} else {
		l.table.flushes.Set(&l.nextFlush, next, l.onFlush)
	}
}

func (l *link) carry(to core.Addr, segment *wire.Segment) {
	if !l.drives() {
		segment.Wall = int64(l.table.config.World.Wall())
	}
	tries := 0
	if l.session != nil {
		tries = l.session.retries
	}
	l.table.carrier.Carry(to, segment, tries)
}

func (l *link) ackDelay() time.Duration {
	if l.relayed && l.drives() {
		return hubAckDelay
	}
	return ackDelay
}

// relayedLife returns when the session ends for want of an echo.
func (s *Session) relayedLife() core.Time {
	switch {
	case !s.confirmed:
		return s.proof.Add(relay.Timeout)
	case s.link.drives():
		return core.Never
	}
	return s.relayedProbe().Add(stuck)
}

// relayedProbe returns when an agent probes. Its session's word keeps it from doing so with all the others.
func (s *Session) relayedProbe() core.Time {
	return s.proof.Add(relayedPatience + time.Duration(s.local%uint64(relayedPatience)))
}

// delay returns the most that a segment can have taken to arrive.
func delay(segment *wire.Segment, now core.Time) time.Duration {
	return now.Sub(core.Time(segment.Echo)) - time.Duration(segment.Held)
}

// relayedSessions is a table as its carrier sees it.
type relayedSessions struct{ *Table }

func (t relayedSessions) Take(from core.Addr, segment *wire.Segment) relay.Receipt {
	l, now := t.linkTo(from.Peer), t.now()
	was, echo := l.session, core.Time(0)
	if was != nil {
		echo = was.echo
	}
	l.deliver(from, segment, true, now)
	s := l.session
	if s == nil || !l.relayed {
		return relay.Receipt{}
	}
	receipt := relay.Receipt{Fresh: s != was || s.echo != echo}
	if s.confirmed {
		receipt.Proof, receipt.Received = s.upToDate, s.in.received
	}
	if receipt.Fresh && segment.Wall != 0 && t.config.Wall != nil && delay(segment, now) < promptDelay {
		t.config.Wall(from, &wire.Stamp{Wall: segment.Wall})
	}
	return receipt
}

func (t relayedSessions) Resend(peer core.Peer) {
	l := t.links.get(peer)
	if s := l.session; s != nil {
		s.retries = 0
		s.out.repeatAll()
		if l.drives() {
			s.answerAt = t.now() // It shows the agent the new way.
		}
		l.wake()
	}
}

func (t relayedSessions) Greet(agent core.Peer) {
	l := t.linkTo(agent)
	l.send(core.Addr{Peer: agent}, &wire.Segment{From: l.word}, true, t.now())
}

func (t relayedSessions) Drop(agent core.Peer) {
	if l := t.links.get(agent); l.session != nil && l.relayed {
		l.end()
	}
}

func (t relayedSessions) InSession(term uint64) (owed uint64, ok bool) {
	l := t.links.get(core.Peer{Group: t.config.Addr.Group})
	if l.session == nil || !l.session.confirmed || l.term != term {
		return 0, false
	}
	return l.session.out.owed(), true
}
