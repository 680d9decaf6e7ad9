package transport

import (
	"crypto/hmac"
	"slices"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/replication/detour"
)

// TLS vouches for one hop. What passes through a relay is vouched for from end to end, by
// keys that an agent gets from each replica over TLS. The work is done by the goroutines
// that read and write, and not by the process's loop.

// keysFor returns the keys between a replica and an agent, or nil unless this process is
// one of the two and has them.
func (t *Transport) keysFor(replica int, agent uint32) *sharedKeys {
	if i := int(agent) - 1; i >= 0 && i < len(t.agents) {
		if keys := t.agentKeys[i].Load(); keys != nil {
			return keys
		}
	}
	peer := core.Addr{Peer: core.Peer{Group: t.self.Group}, Replica: replica}
	if t.self.Agent == 0 {
		peer = t.agent(int(agent))
	} else if t.self.Agent != int(agent) {
		return nil
	}
	l := t.linkTo(peer)
	if l == nil {
		return nil
	}
	keys := l.keys.Load()
	if keys == nil && t.self.Agent == 0 {
		// The lock keeps a revocation from slipping between the reading and the storing.
		l.mu.Lock()
		defer l.mu.Unlock()
		keys, _ = newSharedKeys(t.keyOf(peer)) // Its size is right.
		l.keys.Store(keys)
	}
	return keys
}

// deriveAll spares a replica that work for when it has just been elected.
func (t *Transport) deriveAll() {
	for _, l := range t.agents {
		t.keysFor(t.self.Replica, uint32(l.peer.Agent))
	}
}

func (t *Transport) keyOf(agent core.Addr) []byte {
	return deriveKey(t.secret, agent.Agent, t.Credential.Revoked.Generation(agent))
}

// seal returns an envelope as it may leave this process for a peer.
func (t *Transport) seal(to core.Addr, envelope *wire.Envelope) *wire.Envelope {
	if d := envelope.GetDetour(); d.GetEnvelope().GetRelayed() != nil {
		_, reader := detour.Ends(d)
		sealed := &wire.Detour{From: d.From, To: d.To, Envelope: t.seal(reader, d.Envelope)}
		return &wire.Envelope{Body: &wire.Envelope_Detour{Detour: sealed}}
	}
	r := envelope.GetRelayed()
	if len(r.GetParcels())+len(r.GetAnswers()) == 0 {
		return envelope
	}
	replica := farEnd(to, r)
	sealed := &wire.Relayed{Replica: r.Replica, Beat: r.Beat, Callers: r.Callers, Noted: r.Noted, Up: r.Up}
	sealed.Parcels = make([]*wire.Parcel, 0, len(r.Parcels))
	for _, parcel := range r.Parcels {
		parcel = t.sealParcel(replica, parcel)
		if parcel != nil {
			sealed.Parcels = append(sealed.Parcels, parcel)
		}
	}
	for _, answers := range r.Answers {
		answers = t.tagAnswer(replica, answers)
		if answers != nil {
			sealed.Answers = append(sealed.Answers, answers)
		}
	}
	return &wire.Envelope{Copied: envelope.Copied, Body: &wire.Envelope_Relayed{Relayed: sealed}}
}

// farEnd returns the replica that an agent deals with, when it exchanges r with a peer.
func farEnd(peer core.Addr, r *wire.Relayed) int {
	if peer.Agent == 0 {
		return peer.Replica
	}
	return int(r.Replica)
}

// sealParcel leaves alone one that is only being passed on. It returns nil if the key has yet to come.
func (t *Transport) sealParcel(replica int, parcel *wire.Parcel) *wire.Parcel {
	if parcel.Segment == nil {
		return parcel
	}
	keys := t.keysFor(replica, parcel.Agent)
	buffer := buffers.Get().(*[]byte)
	defer giveBack(buffer)
	text, err := proto.MarshalOptions{}.MarshalAppend((*buffer)[:0], parcel.Segment)
	if keys == nil || err != nil {
		return nil
	}
	*buffer = text
	outward, _ := t.directions()
	return &wire.Parcel{Agent: parcel.Agent, Sealed: keys.parcels.Seal(nil, nil, text, outward)}
}

func (t *Transport) directions() (outward, inward direction) {
	if t.self.Agent == 0 {
		return toAgent, toReplica
	}
	return toReplica, toAgent
}

// tagAnswer is like sealParcel.
func (t *Transport) tagAnswer(replica int, answers *wire.Answers) *wire.Answers {
	if t.self.Agent == 0 || !slices.Equal(answers.Agents, []uint32{uint32(t.self.Agent)}) {
		return answers
	}
	keys := t.keysFor(replica, answers.Agents[0])
	if keys == nil {
		return nil
	}
	tag := keys.tag(answers, 0)
	return &wire.Answers{Term: answers.Term, Nonce: answers.Nonce, InSession: answers.InSession, Agents: answers.Agents, Owed: answers.Owed, Tags: tag[:]}
}

// open leaves in an envelope that has just come only those segments and answers which
// their writers vouch for, and those that are to be passed on as they are.
func (t *Transport) open(from core.Addr, envelope *wire.Envelope) {
	reader := t.self
	if d := envelope.GetDetour(); d != nil {
		from, reader = detour.Ends(d)
		envelope = d.Envelope
	}
	r := envelope.GetRelayed()
	if r == nil {
		return
	}
	for _, parcel := range r.Parcels {
		parcel.Segment = nil
		if reader == t.self {
			t.openParcel(farEnd(from, r), parcel)
		}
	}
	for _, answers := range r.Answers {
		switch {
		case len(answers.Tags) != tagSize*len(answers.Agents), len(answers.Owed) != len(answers.Agents):
			answers.Agents, answers.Owed, answers.Tags = nil, nil, nil
		case reader == t.self && t.self.Agent == 0:
			t.checkTags(answers)
		}
	}
}

func (t *Transport) openParcel(replica int, parcel *wire.Parcel) {
	keys := t.keysFor(replica, parcel.Agent)
	if keys == nil {
		return
	}
	_, inward := t.directions()
	text, err := keys.parcels.Open(parcel.Sealed[:0], nil, parcel.Sealed, inward)
	segment := new(wire.Segment)
	if err == nil && proto.Unmarshal(text, segment) == nil {
		parcel.Segment = segment
	}
	parcel.Sealed = nil
}

func (t *Transport) checkTags(answers *wire.Answers) {
	vouched := 0
	for i, agent := range answers.Agents {
		if keys := t.keysFor(t.self.Replica, agent); keys != nil {
			if tag := keys.tag(answers, i); hmac.Equal(tag[:], answers.Tags[i*tagSize:][:tagSize]) {
				answers.Agents[vouched], answers.Owed[vouched] = agent, answers.Owed[i]
				vouched++
			}
		}
	}
	answers.Agents, answers.Owed, answers.Tags = answers.Agents[:vouched], answers.Owed[:vouched], nil
}
