package transport

import (
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"net"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/pki"
	"tutti/internal/contract/wire"
)

// Agents 1, 2 and 6 relay for 1 to 6, and 7 and 8 for 7 to 9.
const relayedCluster = `name = "test"
[[cluster]]
name = "a"
nodes_per_agent = 1
agents_per_relay = 6
nodes = [{names = "a[1-300]", cpus = 1, memory = "1G"}]
`

// An end is a transport with no process. A test passes its envelopes on by hand.
type end struct {
	*Transport
	inbox chan *wire.Relayed
}

func (n *network) startEnd(addr core.Addr) end {
	inbox := make(chan *wire.Relayed, 64)
	return end{n.startWith(addr, func(_ core.Addr, e *wire.Envelope) { inbox <- e.GetRelayed() }), inbox}
}

// pass sends r to a peer, and returns it as that peer's process sees it.
func (e end) pass(to end, r *wire.Relayed) *wire.Relayed {
	e.Send(to.self, &wire.Envelope{Body: &wire.Envelope_Relayed{Relayed: proto.CloneOf(r)}})
	return <-to.inbox
}

func eventually(holds func() bool) {
	for !holds() {
		time.Sleep(time.Millisecond)
	}
}

// A chain is a replica, a relay, and agents 3 and 4 behind it.
type chain struct {
	*network
	leader, relay, three, four end
}

func newChain(t *testing.T) chain {
	n := newNetwork(t, relayedCluster)
	c := chain{n, n.startEnd(replica(1, 1)), n.startEnd(agent(1, 1)), n.startEnd(agent(1, 3)), n.startEnd(agent(1, 4))}
	awaitLink(c.leader.Transport, c.relay.Transport)
	for _, member := range []end{c.three, c.four} {
		awaitLink(c.relay.Transport, member.Transport)
		eventually(func() bool { return member.keysFor(1, uint32(member.self.Agent)) != nil })
	}
	return c
}

func parcel(agent uint32) *wire.Relayed {
	return &wire.Relayed{Replica: 1, Parcels: []*wire.Parcel{{Agent: agent, Segment: &wire.Segment{Number: 7}}}}
}

func answer(agent uint32) *wire.Relayed {
	return &wire.Relayed{Replica: 1, Answers: []*wire.Answers{{Term: 2, Nonce: 99, InSession: true, Agents: []uint32{agent}, Owed: []uint64{5}}}}
}

func opened(r *wire.Relayed) bool { return len(r.Parcels) > 0 && r.Parcels[0].Segment.GetNumber() == 7 }

func TestParcelsAndAnswersCrossARelayThatCannotReadThem(t *testing.T) {
	c := newChain(t)
	order := c.leader.pass(c.relay, parcel(3))
	report := c.three.pass(c.relay, parcel(3))
	if opened(order) || opened(report) {
		t.Error("the relay read a parcel")
	}
	order.Replica = 1
	if !opened(c.relay.pass(c.three, order)) || !opened(c.relay.pass(c.leader, report)) {
		t.Error("a parcel did not arrive")
	}
	if got := c.relay.pass(c.leader, c.three.pass(c.relay, answer(3))).Answers[0]; !slices.Equal(got.Agents, []uint32{3}) || got.Owed[0] != 5 {
		t.Errorf("the answer arrived as %v", got)
	}
	// Only relays stay connected to a replica.
	eventually(func() bool { connected, _ := c.leader.links[c.three.self].state(); return !connected })
}

// raw sends r as it is, which no sound process can.
func (e end) raw(to end, r *wire.Relayed) *wire.Relayed {
	l := e.links[to.self]
	l.mu.Lock()
	must(l.conn.Write(must(appendFrame(nil, &wire.Envelope{Body: &wire.Envelope_Relayed{Relayed: r}}))))
	l.mu.Unlock()
	return <-to.inbox
}

func TestARelayCannotForgeAParcel(t *testing.T) {
	c := newChain(t)
	order := func() *wire.Relayed { r := c.leader.pass(c.relay, parcel(3)); r.Replica = 1; return r }
	report := func() *wire.Relayed { return c.three.pass(c.relay, parcel(3)) }
	change := func(r *wire.Relayed, edit func(*wire.Parcel)) *wire.Relayed { edit(r.Parcels[0]); return r }
	flip := func(p *wire.Parcel) { p.Sealed[len(p.Sealed)/2] ^= 1 }
	toFour := func(p *wire.Parcel) { p.Agent = 4 }
	own := c.relay.seal(c.leader.self, &wire.Envelope{Body: &wire.Envelope_Relayed{Relayed: parcel(1)}}).GetRelayed()
	for name, got := range map[string]*wire.Relayed{
		"an order with no seal":          c.relay.raw(c.three, parcel(3)),
		"a report with no seal":          c.relay.raw(c.leader, parcel(3)),
		"a changed order":                c.relay.raw(c.three, change(order(), flip)),
		"a changed report":               c.relay.raw(c.leader, change(report(), flip)),
		"another agent's order":          c.relay.raw(c.four, change(order(), toFour)),
		"another agent's report":         c.relay.raw(c.leader, change(report(), toFour)),
		"its own report, as another's":   c.relay.raw(c.leader, change(own, toFour)),
		"an order, turned back":          c.relay.raw(c.leader, order()),
		"a report, turned back":          c.relay.raw(c.three, report()),
		"a seal too short to be any one": c.relay.raw(c.leader, change(report(), func(p *wire.Parcel) { p.Sealed = p.Sealed[:3] })),
	} {
		if opened(got) {
			t.Errorf("%s was taken", name)
		}
	}
}

func TestARelayCannotForgeAnAnswer(t *testing.T) {
	c := newChain(t)
	for name, edit := range map[string]func(*wire.Answers){
		"another beat":    func(a *wire.Answers) { a.Nonce++ },
		"another term":    func(a *wire.Answers) { a.Term++ },
		"another agent":   func(a *wire.Answers) { a.Agents[0] = 4 },
		"no such agent":   func(a *wire.Answers) { a.Agents[0] = 1 << 31 },
		"no session":      func(a *wire.Answers) { a.InSession = false },
		"nothing owed":    func(a *wire.Answers) { a.Owed[0] = 0 },
		"no count":        func(a *wire.Answers) { a.Owed = nil },
		"no tag":          func(a *wire.Answers) { a.Tags = nil },
		"a tag of zeroes": func(a *wire.Answers) { clear(a.Tags) },
	} {
		r := c.three.pass(c.relay, answer(3))
		edit(r.Answers[0])
		if got := c.relay.raw(c.leader, r).Answers[0]; len(got.Agents) != 0 {
			t.Errorf("with %s, the leader heard %v", name, got)
		}
	}
}

func TestKeysOutlastARestartButNotARevocation(t *testing.T) {
	c := newChain(t)
	report := c.three.pass(c.relay, parcel(3))
	c.leader.Close()
	config := c.leader.Config
	c.leader.Transport = must(New(config))
	t.Cleanup(c.leader.Close)
	c.running[c.leader.self].Store(c.leader.Transport)
	awaitLink(c.leader.Transport, c.relay.Transport)
	if !opened(c.relay.pass(c.leader, report)) {
		t.Error("the replica lost its keys")
	}

	for _, victim := range []end{c.three, c.leader} {
		if err := c.authority.Revoke(pki.Identity{Addr: victim.self}); err != nil {
			t.Fatal(err)
		}
	}
	order := c.leader.pass(c.relay, parcel(4))
	order.Replica = 1
	revocationOf := func(victim end) []*wire.Revocation {
		return slices.DeleteFunc(c.authority.Revoked.All(), func(r *wire.Revocation) bool { return int(r.Agent) != victim.self.Agent })
	}
	c.leader.Spread(must(c.leader.Credential.Revoked.Merge(revocationOf(c.three))))
	if opened(c.relay.pass(c.leader, report)) {
		t.Error("a revoked agent's report was taken")
	}
	c.relay.Spread(must(c.relay.Credential.Revoked.Merge(revocationOf(c.leader))))
	if opened(c.relay.pass(c.four, order)) {
		t.Error("a revoked replica's order was taken")
	}
}

func TestACredentialWithoutItsSaltOpensNoRecordedTraffic(t *testing.T) {
	c := newChain(t)
	old, recorded := c.three.keysFor(1, 3), c.three.pass(c.relay, parcel(3))
	c.leader.Close()
	config := c.leader.Config
	config.Salt = "another"
	c.leader.Transport = must(New(config))
	t.Cleanup(c.leader.Close)
	c.running[c.leader.self].Store(c.leader.Transport)
	awaitLink(c.leader.Transport, c.relay.Transport)
	if opened(c.relay.pass(c.leader, recorded)) {
		t.Fatal("the credential was enough")
	}
	eventually(func() bool { return c.three.keysFor(1, 3) != old })
	if !opened(c.relay.pass(c.leader, c.three.pass(c.relay, parcel(3)))) {
		t.Error("the agent got no new key")
	}
}

func TestAgentsFindARelayThatHasRestarted(t *testing.T) {
	c := newChain(t)
	second := c.startEnd(agent(1, 2))
	awaitLink(second.Transport, c.three.Transport)
	c.relay.Close()
	awaitLink(c.startEnd(c.relay.self).Transport, c.three.Transport)
}

func TestAgentsGetKeysFromAReplicaWithANewCredential(t *testing.T) {
	c := newChain(t)
	old := c.three.keysFor(1, 3)
	c.leader.Close()
	c.leader = c.startEnd(c.leader.self)
	awaitLink(c.leader.Transport, c.relay.Transport)
	eventually(func() bool { return c.three.keysFor(1, 3) != old })
	if !opened(c.relay.pass(c.leader, c.three.pass(c.relay, parcel(3)))) {
		t.Error("the new key does not work")
	}
}

func TestNobodyElseCanPoseAsARelay(t *testing.T) {
	n := newNetwork(t, relayedCluster)
	member := n.credential(agent(1, 3))
	for name, c := range map[string]*pki.Credential{
		"the relay":            n.credential(agent(1, 1)),
		"another agent":        n.credential(agent(1, 4)),
		"a user":               must(pki.Parse(must(n.authority.IssueUser("root", true, time.Hour)))),
		"a replica":            n.credential(replica(1, 1)),
		"another site's relay": newNetwork(t, relayedCluster).credential(agent(1, 1)),
	} {
		server := c.ServerTLS()
		server.ClientAuth = tls.NoClientCert
		listener := must(tls.Listen("tcp", "127.0.0.1:0", server))
		defer listener.Close()
		go func() {
			theirs := must(listener.Accept())
			defer theirs.Close()
			_ = theirs.(*tls.Conn).Handshake()
		}()
		ours := must(net.Dial("tcp", listener.Addr().String()))
		err := tls.Client(ours, member.RelayTLS(agent(1, 1), func(pki.Identity) {})).Handshake()
		ours.Close()
		if (err == nil) != (name == "the relay") {
			t.Errorf("with %s, the handshake gave %v", name, err)
		}
	}
}

func TestARelayTakesOnlyItsOwnBlockAndItsWards(t *testing.T) {
	c := newChain(t)
	for name, caller := range map[string]*pki.Credential{
		"its own":          c.credential(agent(1, 5)),
		"its ward":         c.credential(agent(1, 9)),
		"another district": c.credential(agent(1, 299)),
		"a user":           must(pki.Parse(must(c.authority.IssueUser("root", true, time.Hour)))),
		"a replica":        c.credential(replica(1, 2)),
	} {
		conn := must(tls.Dial("tcp", c.three.relays.get(1), caller.RelayTLS(c.relay.self, func(pki.Identity) {})))
		_, err := conn.Read(make([]byte, 1))
		conn.Close()
		if (err == nil) != (name == "its own" || name == "its ward") {
			t.Errorf("%s got %v", name, err)
		}
	}
}

func TestATagIsAnHMAC(t *testing.T) {
	key, answers := deriveKey([]byte("a secret"), 3, 0), answer(3).Answers[0]
	for _, answers.InSession = range []bool{true, false} {
		mac := hmac.New(sha256.New, key[keySize/2:])
		mac.Write(appendAnswer(nil, answers, 0))
		if tag := must(newSharedKeys(key)).tag(answers, 0); !hmac.Equal(tag[:], mac.Sum(nil)[:tagSize]) {
			t.Errorf("the tag of %v is %x", answers, tag)
		}
	}
}
