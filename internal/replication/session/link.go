package session

import (
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
)

// The gap between hellos doubles from the first to the last. It goes on to the
// slow gap where there may be thousands: on an agent, which a new leader greets
// anyway, and on a leader with very many agents.
const (
	firstHelloGap = 25 * time.Millisecond
	lastHelloGap  = 200 * time.Millisecond
	slowHelloGap  = time.Second
	manyLinks     = 200
)

// triesBeforeDetour is how many probes, repeats or hellos in a row go unanswered,
// which takes about 200 ms, before the link itself is suspected.
const triesBeforeDetour = 3

// Scripts may only be slow to cross, and copies of them would jam a narrow link. So their way is suspected only once its proof is as old as bulkPatience.
// Agents share links, so that goes for them all while one has lately been slow.
const bulkPatience = Timeout * 2 / 3

// A link is what a table knows of one peer, across sessions.
type link struct {
	table *Table
	// addr is the process that the latest session was with.
	addr core.Addr
	// term is the highest that the peer has shown.
	term uint64
	// word will name the next session. It changes whenever one opens, so a peer
	// that repeats it has been alive since then.
	word    uint64
	session *Session
	// relayed says that the latest session went, or the next is to go, through relays.
	relayed bool
	// ready is set while a relayed link is in its table's list.
	ready bool
	// upToDate is that of the last session, once one has ended.
	upToDate *core.Time
	helloGap time.Duration
	// hellos counts those sent since the last session.
	hellos int

	expiry, nextFlush timers.Timer
	// These are end and flush, bound once so that setting a timer allocates nothing.
	onExpiry, onFlush func()
}

func (l *link) deliver(from core.Addr, segment *wire.Segment, relayed bool, now core.Time) {
	if segment.Term < l.term {
		return
	}
	if l.session != nil && (segment.Term > l.term || l.session.expiresAt() <= now) {
		l.end()
	}
	l.term = segment.Term
	switch s := l.session; {
	case s != nil && segment.From == s.remote:
		if segment.To == s.local {
			s.deliver(segment, now)
		}
	case segment.To == 0:
		// A hello may be an old one, so it ends nothing until it is confirmed.
		l.send(from, &wire.Segment{From: l.word, To: segment.From, Echo: segment.Sent}, relayed, now)
	case segment.To == l.word && now.Sub(core.Time(segment.Echo)) < Timeout:
		l.open(from, segment, relayed, now)
	}
}

func (l *link) open(from core.Addr, segment *wire.Segment, relayed bool, now core.Time) {
	if l.session != nil {
		l.end()
	}
	l.addr, l.relayed = from, relayed
	l.session = &Session{link: l, local: l.word, remote: segment.From, proof: core.Time(segment.Echo) - 1, answerAt: now}
	l.session.out.window, l.session.out.weighed = l.newWindow(), l.addr.Partner() != 0
	l.session.upToDate = l.session.proof - core.Time(segment.Behind)
	l.word = l.table.newWord()
	l.table.config.Handler.Connected(l.addr.Peer)
	l.session.deliver(segment, now)
}

func (l *link) end() {
	l.upToDate = new(l.session.upToDate)
	*l.session = Session{}
	l.session = nil
	l.table.expiries.Stop(&l.expiry)
	l.greet()
	if l.relayed && l.table.hub != nil {
		l.table.hub.Closed(l.addr.Agent)
	}
	l.table.config.Handler.Disconnected(l.addr.Peer)
}

// greet starts sending hellos.
func (l *link) greet() {
	l.helloGap, l.hellos = firstHelloGap, 0
	l.wake()
}

// wake has the next Flush visit the link.
func (l *link) wake() {
	if l.relayed {
		l.table.enlist(l)
	} else {
		l.table.flushes.Set(&l.nextFlush, 0, l.onFlush)
	}
}

func (l *link) withdrawn() bool { return l.table.withdrawn && l.addr.Agent == 0 }

// flush sends what is due.
func (l *link) flush() {
	now := l.table.now()
	switch {
	case l.withdrawn():
	case l.addr.Agent == 0 && now < l.table.hushedUntil:
		l.table.flushes.Set(&l.nextFlush, l.table.hushedUntil, l.onFlush)
	case l.relayed:
		l.table.enlist(l)
	case l.session != nil:
		l.table.flushes.Set(&l.nextFlush, l.session.flush(now), l.onFlush)
	default:
		l.table.flushes.Set(&l.nextFlush, l.hello(now), l.onFlush)
	}
}

// hello greets every process that may be the peer, and returns when to repeat it.
func (l *link) hello(now core.Time) core.Time {
	config := &l.table.config
	if l.addr.Agent != 0 {
		l.send(l.addr, &wire.Segment{From: l.word}, false, now)
	} else {
		for i := range l.replicas() {
			l.send(core.Addr{Peer: l.addr.Peer, Replica: i + 1}, &wire.Segment{From: l.word}, false, now)
		}
	}
	l.hellos++
	gap, last := l.helloGap, lastHelloGap
	if config.Addr.Agent != 0 || l.addr.Agent != 0 && len(l.table.links.agents) > manyLinks {
		last = slowHelloGap
	}
	l.helloGap = min(2*gap, last)
	return now.Add(gap)
}

// drives reports whether this end sends the heartbeats: the parent does to a
// child, and a child to an agent.
func (l *link) drives() bool {
	return l.addr.Agent != 0 || l.table.config.Addr.Group == core.ParentGroup
}

func (l *link) send(to core.Addr, segment *wire.Segment, relayed bool, now core.Time) {
	config := &l.table.config
	segment.Term, segment.Sent = config.Term, int64(now)
	if relayed {
		l.carry(to, segment)
		return
	}
	envelope := &wire.Envelope{Body: &wire.Envelope_Segment{Segment: segment}}
	if config.Addr.Agent != 0 && segment.Number == 0 {
		// The leader checks its agents' wall clocks, which it never asks for.
		envelope.Stamp = &wire.Stamp{Wall: int64(config.World.Wall())}
	}
	// Only the driving end suspects, or thousands of agents would add to a busy leader's load.
	if l.drives() && l.addr.Partner() == 0 && l.unanswered(now) >= triesBeforeDetour {
		config.Suspect(to)
	}
	config.World.Send(to, envelope)
}

func (l *link) unanswered(now core.Time) int {
	switch s := l.session; {
	case s == nil:
		return l.hellos
	case s.out.window.ofAgent && (s.out.bytes > cheapBytes || now < l.table.narrowUntil) && now.Sub(s.proof) < bulkPatience:
		return 0
	default:
		return s.retries
	}
}
