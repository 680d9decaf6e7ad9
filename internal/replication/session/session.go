package session

import (
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/replication/relay"
)

const (
	// heartbeat is the age of its proof at which the driving end probes. Each
	// probe also renews the other end's proof, which therefore probes only
	// after patience, when a heartbeat has gone missing.
	heartbeat = 400 * time.Millisecond
	patience  = time.Second
	// ackDelay is how long an acknowledgement waits for a message to ride on.
	ackDelay = 5 * time.Millisecond
	// The wait before a segment or probe is repeated doubles between these.
	leastRetry = 30 * time.Millisecond
	mostRetry  = 120 * time.Millisecond
	// stuck ends a session whose heartbeats get through while its data does not. That
	// is within the time that news may take.
	stuck = 2 * Timeout
)

// A Session is one ordered stream in each direction.
type Session struct {
	// link is nil once the session has ended.
	link          *link
	local, remote uint64
	// confirmed is set once the peer is known to have opened the session too.
	confirmed bool
	numbered  uint64
	saveTime  time.Duration
	// proof is when the latest segment that the peer has echoed was sent.
	proof core.Time
	// upToDate is the latest proof that came with no earlier message missing.
	upToDate core.Time
	// echo is the peer's latest send time, which arrived at heardAt.
	echo, heardAt core.Time
	roundTrip     time.Duration
	// answerAt is when the peer is owed a segment, and probeAt is the earliest
	// time for another probe.
	answerAt, probeAt core.Time
	retries           int
	// decodedUntil is when a partner will have paid for its large messages.
	decodedUntil core.Time

	out outbox
	in  inbox
}

// Send queues msg for the table's next Flush. It does nothing if the session is
// nil or has ended.
func (s *Session) Send(msg *wire.Message) {
	if s == nil || s.link == nil {
		return
	}
	s.out.queue = append(s.out.queue, msg)
	s.link.wake()
}

// Numbered returns the peer's Config.Numbered, and whether there is a session in which it has said that.
func (s *Session) Numbered() (uint64, bool) {
	if s == nil {
		return 0, false
	}
	return s.numbered, s.confirmed
}

// SaveTime returns what the peer last gave to SetSaveTime, or zero if the session is nil.
func (s *Session) SaveTime() time.Duration {
	if s == nil {
		return 0
	}
	return s.saveTime
}

func (s *Session) deliver(segment *wire.Segment, now core.Time) {
	l := s.link
	s.confirmed, s.numbered = s.confirmed || segment.Open, max(s.numbered, segment.Numbered)
	if sent := core.Time(segment.Sent); sent >= s.echo {
		s.echo, s.heardAt, s.saveTime = sent, now, time.Duration(segment.SaveTime)
	}
	if echo := core.Time(segment.Echo); echo > s.proof {
		sample := max(now.Sub(echo)-time.Duration(segment.Held), 0)
		s.roundTrip = max(sample, s.roundTrip-s.roundTrip/8)
		s.proof, s.retries = echo, 0
		s.out.window.path = min(s.out.window.path, sample)
	}
	if segment.Confirmed {
		l.table.echoed = max(l.table.echoed, min(core.Time(segment.Echo), now))
	}
	if o := &s.out; o.window.ofAgent && segment.Ack > o.acked && len(o.flight) > 0 && o.flight[0].bytes > cheapBytes && now.Sub(o.flight[0].sentAt)-time.Duration(segment.Held) > quickAck {
		l.table.narrowUntil = now.Add(Timeout)
	}
	s.out.acknowledge(segment.Ack, s.proof, now)
	if !l.relayed {
		l.table.expiries.Set(&l.expiry, s.expiresAt(), l.onExpiry)
	}
	stale := l.relayed && delay(segment, now) >= relay.Timeout
	switch {
	case segment.Probe, stale:
		s.answerAt = now
	case segment.Number != 0:
		s.answerAt = min(s.answerAt, now.Add(l.ackDelay()))
	}
	l.wake()
	if stale {
		return
	}
	receive := func(msg *wire.Message) { l.table.config.Handler.Receive(l.addr.Peer, msg) }
	if err := s.in.take(segment, s.mayDecode, receive); err != nil || s.overloaded() {
		l.end()
	} else if segment.Owed <= s.in.received {
		s.upToDate = max(s.upToDate, core.Time(segment.Echo-segment.Behind))
	}
}

// flush sends what is due, and returns a later time at which more will be.
func (s *Session) flush(now core.Time) core.Time {
	retry := s.retry()
	overdue := s.out.retryAt(retry) <= now
	if overdue && (s.link.relayed || s.out.mayBeLost(s.proof)) {
		s.out.timeOut(now)
		s.retries, overdue = s.retries+1, false
	}
	for c := s.out.next(now); c != nil; c = s.out.next(now) {
		s.send(&wire.Segment{Number: c.number, Messages: c.messages, Fragment: c.fragment, More: c.more, Probe: s.out.window.fills(s.out.bytes)}, now)
	}
	if s.nextProbe() <= now || overdue && s.probeAt <= now {
		s.send(&wire.Segment{Probe: true}, now)
		s.probeAt = now.Add(retry)
		s.retries++
	}
	if s.answerAt <= now {
		s.send(&wire.Segment{}, now)
	}
	retryAt := s.out.retryAt(s.retry())
	if overdue {
		retryAt = s.probeAt // Its answer will tell.
	}
	return max(now+1, min(s.answerAt, s.nextProbe(), retryAt))
}

func (s *Session) expiresAt() core.Time {
	if s.link.relayed {
		return min(s.relayedLife(), s.out.stuckAt())
	}
	return min(s.proof.Add(Timeout), s.out.stuckAt())
}

// retry returns how long to wait for an answer.
func (s *Session) retry() time.Duration {
	if s.link.relayed {
		patience := s.link.table.carrier.Patience()
		if s.out.window.binds && s.out.bytes > cheapBytes {
			patience += quickAck + 2*s.roundTrip // The window lets so long a queue form.
		}
		return patience << min(s.retries/2, mostDoublings)
	}
	return 2*s.roundTrip + min(leastRetry<<min(s.retries, 8), mostRetry)
}

func (s *Session) nextProbe() core.Time {
	switch {
	case !s.confirmed:
		return s.probeAt
	case s.link.relayed && s.link.drives():
		return core.Never
	case s.link.relayed:
		return max(s.probeAt, s.relayedProbe())
	case s.link.drives():
		return max(s.probeAt, s.proof.Add(heartbeat))
	default:
		return max(s.probeAt, s.proof.Add(patience))
	}
}

func (s *Session) send(segment *wire.Segment, now core.Time) {
	segment.From, segment.To, segment.Open = s.local, s.remote, true
	segment.Echo, segment.Held = int64(s.echo), int64(now-s.heardAt)
	segment.Ack, segment.Owed = s.in.received, s.out.owed()
	if t := s.link.table; s.link.addr.Agent == 0 {
		segment.Behind = int64(now - min(now, t.heldSince))
		if s.link.addr.Partner() == 0 {
			segment.Numbered, segment.SaveTime = t.config.Numbered, int64(t.saveTime)
		}
	} else {
		segment.Confirmed = t.confirmed()
	}
	s.answerAt = core.Never
	s.link.send(s.link.addr, segment, s.link.relayed, now)
}
