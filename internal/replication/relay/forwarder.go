package relay

import (
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// A relay holds what is going up for these times, so that more can join it.
const (
	parcelHold = 2 * time.Millisecond
	answerHold = 50 * time.Millisecond
	callHold   = 100 * time.Millisecond
	// keptAsks is how many of a replica's beats a relay still takes answers to.
	keptAsks = 8
	// A relay that passes on calls asks for word from the replicas, if it has had none for checkAfter.
	checkAfter = beatOverdue / 2
	// Replicas that have been slow to answer are given longer, up to mostLapse more, for lapseLasts. Agents
	// that went round their relays would only add to the load of a leader whose link is too slow.
	mostLapse  = 20 * time.Second
	lapseLasts = 2 * time.Minute
)

// A forwarder is the part of an agent that deals with replicas. A relay's serves its
// block. Any other serves only its own agent, and only when no relay will.
type forwarder struct {
	network     Network
	group, self int
	// first and last are the agents that it serves.
	first, last int
	// local hands something to its own agent.
	local func(*wire.Relayed)
	// uplinks is indexed by replica, less one.
	uplinks []uplink
	// heard is when any replica was last heard, or zero, and asked when one was first asked for word since.
	heard, asked core.Time
	// lapse is the longest recent wait for that, which ended at lapsed.
	lapse  time.Duration
	lapsed core.Time
}

// An uplink is what waits to go to one replica.
type uplink struct {
	// next is nil while there is nothing.
	next *wire.Relayed
	due  core.Time
	// lists are those of next.Answers that other agents' answers join.
	lists []*wire.Answers
	// asks are the latest beats, and unanswered counts the answers that the last still lacks.
	asks       []*wire.Beat
	unanswered int
}

func (f *forwarder) serves(agent uint32) bool { return f.first <= int(agent) && int(agent) <= f.last }

func (f *forwarder) hand(agent int, envelope *wire.Envelope) {
	if agent == f.self {
		f.local(envelope.GetRelayed())
	} else {
		f.network.Send(agentAddr(f.group, agent), envelope)
	}
}

// down hands out what has come from a replica.
func (f *forwarder) down(replica int, r *wire.Relayed) {
	if replica < 1 || replica > len(f.uplinks) {
		return
	}
	f.hear()
	for _, parcel := range r.Parcels {
		if f.serves(parcel.Agent) {
			f.hand(int(parcel.Agent), wrap(&wire.Relayed{Replica: uint32(replica), Parcels: []*wire.Parcel{parcel}}))
		}
	}
	if r.Beat == nil {
		return
	}
	u, asked := &f.uplinks[replica-1], r.Beat.Agents
	if len(asked) == 0 {
		asked = []uint32{uint32(f.self)}
	}
	ask := &wire.Beat{Term: r.Beat.Term, Nonce: r.Beat.Nonce, Number: r.Beat.Number}
	u.asks = slices.DeleteFunc(u.asks, func(old *wire.Beat) bool { return old.Nonce == ask.Nonce })
	u.asks, u.unanswered = append(u.asks[max(0, len(u.asks)+1-keptAsks):], ask), len(asked)
	// Even if nobody answers, the leader hears that this relay works.
	f.hold(u, answerHold)
	u.answersTo(ask, true)
	plain := wrap(&wire.Relayed{Replica: uint32(replica), Beat: ask})
	renewing := wrap(&wire.Relayed{Replica: uint32(replica), Beat: &wire.Beat{Term: ask.Term, Nonce: ask.Nonce, Number: ask.Number, Renews: true}})
	for _, agent := range asked {
		switch {
		case !f.serves(agent):
		case r.Beat.Renews && !slices.Contains(r.Beat.Lagging, agent):
			f.hand(int(agent), renewing)
		default:
			f.hand(int(agent), plain)
		}
	}
}

// up gathers what has come from an agent, which speaks only for itself.
func (f *forwarder) up(agent int, r *wire.Relayed) {
	if !f.serves(uint32(agent)) {
		return
	}
	if len(r.Callers) > 0 {
		f.call(agent)
	}
	replica := int(r.Replica)
	if replica < 1 || replica > len(f.uplinks) {
		return
	}
	u := &f.uplinks[replica-1]
	for _, parcel := range r.Parcels {
		if int(parcel.Agent) == agent {
			f.hold(u, parcelHold)
			u.next.Parcels = append(u.next.Parcels, parcel)
		}
		if len(u.next.GetParcels()) == mostParcels {
			f.send(replica)
		}
	}
	for _, answer := range r.Answers {
		if len(answer.Agents) == 1 && len(answer.Owed) == 1 && int(answer.Agents[0]) == agent {
			f.gather(u, answer)
		}
	}
}

func (f *forwarder) hear() {
	now, waited := f.network.Mono(), time.Duration(0)
	if f.asked != 0 && f.heard != 0 {
		waited = now.Sub(f.asked)
	}
	if waited >= f.lapse || now.Sub(f.lapsed) > lapseLasts {
		f.lapse, f.lapsed = waited, now
	}
	f.heard, f.asked = now, 0
}

// call passes on an agent's. To take note of it keeps the agent from turning to the replicas,
// so a relay does that only while it hears them itself. They need not have a leader.
func (f *forwarder) call(agent int) {
	now := f.network.Mono()
	quiet := now.Sub(f.heard)
	ask := f.heard == 0 || quiet >= checkAfter
	if ask && f.asked == 0 {
		f.asked = now
	}
	for i := range f.uplinks {
		u := &f.uplinks[i]
		f.hold(u, callHold)
		u.next.Noted = u.next.Noted || ask
		if !slices.Contains(u.next.Callers, uint32(agent)) {
			u.next.Callers = append(u.next.Callers, uint32(agent))
		}
	}
	if agent != f.self && f.heard != 0 && quiet < beatOverdue+min(4*f.lapse, mostLapse) {
		f.hand(agent, wrap(&wire.Relayed{Noted: true}))
	}
}

func (f *forwarder) gather(u *uplink, answer *wire.Answers) {
	i := slices.IndexFunc(u.asks, func(ask *wire.Beat) bool { return ask.Nonce == answer.Nonce && ask.Term == answer.Term })
	if i < 0 {
		return
	}
	wait := answerHold
	if i == len(u.asks)-1 {
		u.unanswered--
	}
	if u.unanswered == 0 {
		wait = 0
	}
	f.hold(u, wait)
	if int(answer.Agents[0]) == f.self {
		// It stays apart, since the transport has yet to give it a tag.
		u.next.Answers = append(u.next.Answers, answer)
		return
	}
	all := u.answersTo(u.asks[i], answer.InSession)
	all.Agents, all.Owed, all.Tags = append(all.Agents, answer.Agents[0]), append(all.Owed, answer.Owed[0]), append(all.Tags, answer.Tags...)
}

func (u *uplink) answersTo(ask *wire.Beat, inSession bool) *wire.Answers {
	for _, list := range u.lists {
		if list.Nonce == ask.Nonce && list.InSession == inSession {
			return list
		}
	}
	list := &wire.Answers{Term: ask.Term, Nonce: ask.Nonce, InSession: inSession}
	u.lists, u.next.Answers = append(u.lists, list), append(u.next.Answers, list)
	return list
}

// hold has an uplink send within some time.
func (f *forwarder) hold(u *uplink, wait time.Duration) {
	due := f.network.Mono().Add(wait)
	if u.next == nil {
		u.next, u.due = &wire.Relayed{}, due
	}
	u.due = min(u.due, due)
}

func (f *forwarder) send(replica int) {
	u := &f.uplinks[replica-1]
	f.network.Send(core.Addr{Peer: core.Peer{Group: f.group}, Replica: replica}, wrap(u.next))
	u.next, u.lists = nil, nil
}

// flush sends what is due, and returns when more will be.
func (f *forwarder) flush() core.Time {
	next := core.Never
	for i := range f.uplinks {
		switch u := &f.uplinks[i]; {
		case u.next == nil:
		case u.due <= f.network.Mono():
			f.send(i + 1)
		default:
			next = min(next, u.due)
		}
	}
	return next
}
