package relay

import (
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
)

const (
	// An agent that has had no beat for beatOverdue calls its relays. It does so again
	// after callGap, or after recallGap, at first, if none has taken note.
	beatOverdue = beatPeriod + 500*time.Millisecond
	callGap     = time.Second
	recallGap   = 200 * time.Millisecond
	quickCalls  = 5
	// A relay that is merely busy must not send its block to shake hands with every replica.
	callsBeforeDirect = 2
	// Relays that take note may still be of no use. So an agent that has long had no session
	// calls the replicas itself a few times, the more seldom the more agents may be doing so.
	leastShunned    = 10 * time.Second
	shunnedPerAgent = 100 * time.Millisecond
	directSpell     = 3
	// memberPatience allows for a leader that hears from every agent at once, as at a start.
	memberPatience = time.Second
)

// A Member is one agent's end of its relays, and the relay itself if it is one.
//
// In each batch, its host calls Deliver for what has come, then Carry for each segment
// to be sent, then Flush.
type Member struct {
	network   Network
	sessions  Sessions
	forwarder forwarder
	self      int
	block     site.Block
	// via is the relay by which the leader was last heard, which may be the agent itself.
	via int
	// arrival is that of the segment which is being taken, or zero.
	arrival int

	// beat is the latest, which first came at beatAt. Renewed is when one came whose answer the leader has had.
	beat            *wire.Beat
	beatAt, renewed core.Time

	callAt core.Time
	// unnoted counts the calls since the last beat, or the last that a relay took note of.
	unnoted int
	// shunnedAt is when it turns to the replicas, unless it is found in session before.
	shunnedAt    core.Time
	shunnedAfter time.Duration
	directCalls  int
}

// NewMember returns an agent that calls its relays at the first Flush.
func NewMember(network Network, cluster *site.Cluster, agent int, sessions Sessions) *Member {
	m := &Member{network: network, sessions: sessions, self: agent, block: cluster.BlockOf(agent)}
	m.via = m.block.Relays[0]
	m.forwarder = forwarder{
		network: network, group: cluster.Group, self: agent, first: agent, last: agent,
		local: func(r *wire.Relayed) { m.receive(agent, r) }, uplinks: make([]uplink, len(cluster.Replicas)),
	}
	if m.block.IsRelay(agent) {
		m.forwarder.first, m.forwarder.last = m.block.First, m.block.Last
	}
	spread := uint64(cluster.AgentCount()) * uint64(shunnedPerAgent)
	m.shunnedAfter = leastShunned + time.Duration(network.Random()%spread)
	m.shunnedAt = network.Mono().Add(m.shunnedAfter)
	return m
}

// Patience returns how long it takes to be sure that an answer is overdue.
func (m *Member) Patience() time.Duration { return memberPatience }

// Deliver takes what has come from a replica or an agent of the cluster.
func (m *Member) Deliver(from core.Addr, r *wire.Relayed) {
	switch {
	case from.Agent == 0:
		m.forwarder.down(from.Replica, r)
	case r.Up:
		m.forwarder.up(from.Agent, r)
	case m.block.IsRelay(from.Agent):
		m.receive(from.Agent, r)
	}
}

// receive takes what a relay has for this agent.
func (m *Member) receive(via int, r *wire.Relayed) {
	now := m.network.Mono()
	if r.Noted && m.unnoted > 0 {
		m.unnoted, m.callAt = 0, now.Add(callGap)
	}
	if r.Replica < 1 || int(r.Replica) > len(m.forwarder.uplinks) {
		return
	}
	leader := core.Addr{Peer: core.Peer{Group: m.forwarder.group}, Replica: int(r.Replica)}
	for _, parcel := range r.Parcels {
		if int(parcel.Agent) == m.self && parcel.Segment != nil {
			m.take(leader, via, parcel.Segment)
		}
	}
	if r.Beat != nil {
		owed, inSession := m.sessions.InSession(r.Beat.Term)
		m.noteBeat(r.Beat, inSession)
		answer := &wire.Answers{Term: r.Beat.Term, Nonce: r.Beat.Nonce, InSession: inSession, Agents: []uint32{uint32(m.self)}, Owed: []uint64{owed}}
		m.send(via, &wire.Relayed{Replica: r.Replica, Answers: []*wire.Answers{answer}})
		m.unnoted, m.callAt = 0, now.Add(beatOverdue)
		if inSession {
			m.shunnedAt = now.Add(m.shunnedAfter)
		}
	}
}

// noteBeat dates a renewal by the beat before, since this one may have been long on its way.
func (m *Member) noteBeat(beat *wire.Beat, inSession bool) {
	last := m.beat
	if last.GetTerm() > beat.Term || last.GetTerm() == beat.Term && last.GetNumber() >= beat.Number {
		return
	}
	if beat.Renews && inSession && last.GetTerm() == beat.Term && last.GetNumber()+1 == beat.Number {
		m.renewed = m.beatAt
	}
	m.beat, m.beatAt = beat, m.network.Mono()
}

// Renewed returns the latest time after which a confirmed leader is known to have had an answer from this agent.
func (m *Member) Renewed() core.Time { return m.renewed }

func (m *Member) take(leader core.Addr, via int, segment *wire.Segment) {
	m.arrival = via
	receipt := m.sessions.Take(leader, segment)
	m.arrival = 0
	if receipt.Fresh && via != m.via {
		m.via = via
		m.sessions.Resend(leader.Peer)
	}
}

// Carry sends a segment to a replica. Each try that has gone unanswered moves on to another relay.
func (m *Member) Carry(to core.Addr, segment *wire.Segment, tries int) {
	via := m.arrival // A hello is answered by the way that it came.
	if via == 0 {
		via = after(m.block.Relays, m.via, tries%(len(m.block.Relays)+1))
	}
	m.send(via, &wire.Relayed{Replica: uint32(to.Replica), Parcels: []*wire.Parcel{{Agent: uint32(m.self), Segment: segment}}})
}

func (m *Member) send(via int, r *wire.Relayed) {
	r.Up = true
	if via == m.self {
		m.forwarder.up(via, r)
	} else {
		m.network.Send(agentAddr(m.forwarder.group, via), wrap(r))
	}
}

// Flush sends what is due, and returns when more will be.
func (m *Member) Flush() core.Time {
	now := m.network.Mono()
	if now >= m.callAt {
		m.call(now)
	}
	if now >= m.shunnedAt {
		m.callVia(m.self)
		m.shunnedAt = now.Add(callGap)
		m.directCalls++
		if m.directCalls%directSpell == 0 {
			m.shunnedAt = now.Add(m.shunnedAfter)
		}
	}
	return min(m.callAt, m.shunnedAt, m.forwarder.flush())
}

// call asks for a beat through the relays, and directly too if they took no note of the last ones.
func (m *Member) call(now core.Time) {
	for _, relay := range m.block.Relays {
		m.callVia(relay)
	}
	if m.unnoted >= callsBeforeDirect {
		m.callVia(m.self)
	}
	m.unnoted++
	m.callAt = now.Add(recallGap)
	if m.unnoted > quickCalls {
		m.callAt = now.Add(callGap)
	}
}

func (m *Member) callVia(relay int) {
	m.send(relay, &wire.Relayed{Callers: []uint32{uint32(m.self)}})
}
