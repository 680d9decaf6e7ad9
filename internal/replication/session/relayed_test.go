package session

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
	"tutti/internal/replication/relay"
)

// A tree joins a leader and its agents in virtual time, with whole envelopes.
type tree struct {
	*network
	nodes map[core.Addr]*node
	// delay is how long an envelope takes, or negative if it is lost.
	delay  func(hop) time.Duration
	hops   []hop
	leader *node
}

type hop struct {
	from, to core.Addr
	envelope *wire.Envelope
}

type node struct {
	*end
	tree *tree
}

var leaderAddr = replica(childPeer, 1)

func agentAt(number int) core.Addr { return core.Addr{Peer: core.Peer{Group: 1, Agent: number}} }

func quickly(hop) time.Duration { return time.Millisecond }

func clusterOf(t testing.TB, agents int, settings string) *site.Site {
	s, err := site.Parse("test.toml", fmt.Appendf(nil, "name = 'test'\n[[cluster]]\nname = 'a'\nnodes_per_agent = 1\n%s\n"+
		"nodes = [{names = 'a[1-%d]', cpus = 1, memory = '1G'}]", settings, agents))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// newTree returns once every agent has a session.
func newTree(t testing.TB, agents int, settings string) *tree {
	n := &network{t: t, site: clusterOf(t, agents, settings), random: rand.New(rand.NewPCG(1, 0)), now: core.Time(time.Hour)}
	tr := &tree{network: n, nodes: map[core.Addr]*node{}, delay: quickly}
	for i := range agents {
		tr.start(n.site, agentAt(i+1), 0)
	}
	tr.leader = tr.start(n.site, leaderAddr, 1)
	tr.run(2 * time.Second)
	tr.wantOpen(agents)
	return tr
}

func (tr *tree) start(s *site.Site, addr core.Addr, term uint64) *node {
	n := &node{&end{net: tr.network, addr: addr, open: map[core.Peer]bool{}}, tr}
	n.table = NewTable(Config{Site: s, Addr: addr, Term: term, World: n, Handler: n, Suspect: func(core.Addr) {}})
	tr.nodes[addr] = n
	n.wake()
	return n
}

func (tr *tree) wantOpen(agents int) {
	tr.t.Helper()
	if open := tr.leader.opens - tr.leader.closes; open != agents {
		tr.t.Fatalf("%d sessions are open, and %d should be", open, agents)
	}
}

func (tr *tree) carry(h hop, delay time.Duration) {
	tr.events.Set(new(timers.Timer), tr.now.Add(delay), func() {
		n := tr.nodes[h.to]
		if n == nil {
			return
		}
		if segment := h.envelope.GetSegment(); segment != nil {
			n.table.Deliver(h.from, segment)
		} else {
			n.table.DeliverRelayed(h.from, h.envelope.GetRelayed())
		}
		n.wake()
	})
}

func (n *node) wake() {
	n.tree.events.Set(&n.alarm, n.net.now, n.advance)
}

func (n *node) advance() {
	if n.tree.nodes[n.addr] == n {
		n.table.Expire()
		n.tree.events.Set(&n.alarm, n.table.Flush(), n.advance)
	}
}

func (n *node) say(to core.Peer, msg *wire.Message) {
	n.table.Session(to).Send(msg)
	n.wake()
}

func (n *node) Send(to core.Addr, envelope *wire.Envelope) {
	h := hop{n.addr, to, envelope}
	if to.Group == core.ParentGroup {
		return
	}
	n.tree.hops = append(n.tree.hops, h)
	if delay := n.tree.delay(h); delay >= 0 {
		n.tree.carry(h, delay)
	}
}

// losing loses what fits, and whatever would pass directly between the leader and agent 4, which is no relay.
func losing(fits func(hop) bool) func(hop) time.Duration {
	return func(h hop) time.Duration {
		if fits(h) || h.from.Agent+h.to.Agent == 4 && h.from.Agent*h.to.Agent == 0 {
			return -1
		}
		return time.Millisecond
	}
}

func (h hop) touches(agents ...int) bool {
	for _, agent := range agents {
		if h.from.Agent == agent || h.to.Agent == agent {
			return true
		}
	}
	return false
}

func TestAnIdleLeaderHearsOneEnvelopeASecondForEachBlock(t *testing.T) {
	tr := newTree(t, 1280, "")
	tr.hops = nil
	tr.run(10 * time.Second)
	envelopes := 0
	for _, h := range tr.hops {
		if h.from == leaderAddr || h.to == leaderAddr {
			envelopes++
		}
	}
	if tr.leader.closes > 0 || envelopes > 2*10*5 {
		t.Errorf("five blocks took %d envelopes in 10 s, and %d sessions ended", envelopes, tr.leader.closes)
	}
}

func TestSessionsGoOnWithoutSomeOrAllRelays(t *testing.T) {
	for _, relays := range [][]int{{1}, {1, 6}, {1, 2}, {1, 2, 6}} {
		tr := newTree(t, 6, "agents_per_relay = 6")
		tr.delay = losing(func(h hop) bool { return h.touches(relays...) })
		number := 4
		if len(relays) == 3 {
			number = 5
		}
		agent := tr.nodes[agentAt(number)]
		tr.leader.say(agent.addr.Peer, note(1, 1, 10))
		agent.say(childPeer, note(2, 1, 10))
		tr.run(1500 * time.Millisecond)
		if len(agent.received) != 1 || len(tr.leader.received) != 1 {
			t.Errorf("without %v, %d orders and %d reports arrived", relays, len(agent.received), len(tr.leader.received))
		}
		tr.run(20 * time.Second)
		tr.delay = quickly
		tr.run(20 * time.Second)
		tr.wantOpen(6)
		if agent.opens != 1 {
			t.Errorf("without %v, the agent needed %d sessions", relays, agent.opens)
		}
		tr.hops = nil
		tr.run(5 * time.Second)
		for _, h := range tr.hops {
			if h.from == agent.addr && h.to.Agent == 0 {
				t.Fatalf("with %v back, the agent still talks to a replica", relays)
			}
		}
	}
}

func TestReplayingEverythingKeepsNoDeadAgentAliveAndRepeatsNothing(t *testing.T) {
	tr := newTree(t, 6, "agents_per_relay = 6")
	dead, live := tr.nodes[agentAt(4)], tr.nodes[agentAt(5)]
	for _, agent := range []*node{dead, live} {
		tr.leader.say(agent.addr.Peer, note(1, 1, 10))
		agent.say(childPeer, note(2, 1, 10))
	}
	tr.run(3 * time.Second)
	recorded := tr.hops
	delete(tr.nodes, dead.addr)
	for step := range 50 {
		for _, h := range recorded {
			tr.carry(h, 0)
		}
		tr.run(100 * time.Millisecond)
		if quiet, _ := tr.leader.table.Quiet(dead.addr.Peer); quiet < time.Duration(step+1)*100*time.Millisecond {
			t.Fatalf("after %d replays it seems to have been alive %v ago", step+1, quiet)
		}
	}
	tr.wantOpen(5)
	if tr.leader.closes != 1 || len(live.received) != 1 || len(tr.leader.received) != 2 {
		t.Errorf("%d sessions ended, and %d orders and %d reports arrived", tr.leader.closes, len(live.received), len(tr.leader.received))
	}
}

func TestRelaysCannotHideAReportBehindAnswers(t *testing.T) {
	tr := newTree(t, 6, "agents_per_relay = 6")
	tr.delay = losing(func(h hop) bool { return h.from.Agent == 4 && len(h.envelope.GetRelayed().GetParcels()) > 0 })
	tr.nodes[agentAt(4)].say(childPeer, note(2, 1, 10))
	tr.run(relay.Timeout + 500*time.Millisecond)
	if quiet, _ := tr.leader.table.Quiet(agentAt(4).Peer); tr.leader.closes == 0 || quiet < relay.Timeout {
		t.Errorf("%d sessions have ended, and the agent has been quiet for %v", tr.leader.closes, quiet)
	}
}

func TestAnOrderThatWasHeldBackIsRefused(t *testing.T) {
	tr := newTree(t, 6, "agents_per_relay = 6")
	tr.delay = func(h hop) time.Duration {
		if h.to.Agent == 4 && len(h.envelope.GetRelayed().GetParcels()) > 0 {
			return relay.Timeout
		}
		return time.Millisecond
	}
	tr.leader.say(agentAt(4).Peer, note(1, 1, 10))
	tr.run(time.Minute)
	if got := tr.nodes[agentAt(4)].received; len(got) != 0 {
		t.Errorf("it took %v", got)
	}
}

func TestSessionsReturnAfterTheLeadersNetworkWasTooSlow(t *testing.T) {
	tr := newTree(t, 1280, "")
	// Each way, the leader's link carries only so many parcels and answers a second, and queues the rest.
	rate, free := 500, map[bool]core.Time{}
	tr.delay = func(h hop) time.Duration {
		if h.from.Agent != 0 && h.to.Agent != 0 {
			return time.Millisecond
		}
		r, outward := h.envelope.GetRelayed(), h.from.Agent == 0
		size := 1 + len(r.GetParcels())
		for _, answers := range r.GetAnswers() {
			size += len(answers.Agents) / 8
		}
		free[outward] = max(free[outward], tr.now).Add(time.Duration(size) * time.Second / time.Duration(rate))
		return free[outward].Sub(tr.now)
	}
	for range 5 {
		for i := range 1280 {
			tr.leader.say(agentAt(i+1).Peer, note(1, 1, 10))
		}
		tr.run(time.Second)
	}
	if tr.leader.closes == 0 {
		t.Fatal("the load was not too much")
	}
	tr.run(2 * time.Minute)
	tr.wantOpen(1280)
	closes := tr.leader.closes
	tr.run(time.Minute)
	if tr.leader.closes != closes {
		t.Errorf("%d more sessions ended", tr.leader.closes-closes)
	}
}

// While a cluster grows past the size that needs relays, its processes have different site files.
func TestALeaderTakesAgentsWithOrWithoutRelays(t *testing.T) {
	tr := newTree(t, 6, "")
	old, grown := tr.site, clusterOf(t, 6, "agents_per_relay = 6")
	tr.delay = func(h hop) time.Duration {
		if h.from.Agent != 0 && h.to.Agent != 0 && h.touches(1, 3, 4) {
			return -1 // They have no connections to relays.
		}
		return time.Millisecond
	}
	for _, number := range []int{2, 5, 6} {
		tr.start(grown, agentAt(number), 0)
	}
	for term, s := range []*site.Site{grown, old} {
		tr.leader = tr.start(s, leaderAddr, uint64(term+2))
		tr.run(time.Second)
		for _, number := range []int{1, 3, 4} {
			if !tr.leader.open[agentAt(number).Peer] {
				t.Errorf("leader %d has yet to hear agent %d", term+2, number)
			}
		}
		tr.run(5 * time.Second)
		closes := tr.leader.closes
		tr.run(30 * time.Second)
		tr.wantOpen(6)
		if tr.leader.closes != closes {
			t.Errorf("under leader %d, sessions keep ending", term+2)
		}
	}
}

// Its agents answer beats, and so are greeted again and again.
func TestASickRackDoesNotDelayTheReturnOfAnother(t *testing.T) {
	for name, sickness := range map[string]time.Duration{"slow": 1600 * time.Millisecond, "lossy": -1} {
		const agents, rack = 2560, 512
		tr, cut := newTree(t, agents, ""), false
		tr.delay = func(h hop) time.Duration {
			switch member := max(h.from.Agent, h.to.Agent); {
			case cut && member <= rack:
				return -1
			case member > agents-rack && h.from.Agent*h.to.Agent != 0 && len(h.envelope.GetRelayed().GetParcels()) > 0:
				return sickness
			}
			return time.Millisecond
		}
		tr.leader = tr.start(tr.site, leaderAddr, 2)
		tr.run(30 * time.Second)
		cut = true
		tr.run(6 * time.Second)
		cut = false
		begun := tr.now
		for number := 1; number <= rack && tr.now.Sub(begun) < time.Minute; {
			if tr.leader.open[agentAt(number).Peer] {
				number++
			} else {
				tr.run(10 * time.Millisecond)
			}
		}
		if took := tr.now.Sub(begun); took > time.Second {
			t.Errorf("beside %s agents, a rack took %v to return", name, took)
		}
	}
}
