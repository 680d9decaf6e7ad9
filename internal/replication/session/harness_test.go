package session

import (
	"math/rand/v2"
	"testing"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
)

const testSite = `name = "test"
[[cluster]]
name = "a"
nodes_per_agent = 1
[[cluster.nodes]]
names = "a[1-2]"
cpus = 1
memory = "1G"
`

var (
	parentPeer = core.Peer{Group: 0}
	childPeer  = core.Peer{Group: 1}
	agentPeer  = core.Peer{Group: 1, Agent: 1}
)

func replica(peer core.Peer, n int) core.Addr { return core.Addr{Peer: peer, Replica: n} }

type packet struct {
	from, to core.Addr
	segment  *wire.Segment
}

// A network joins ends in virtual time.
type network struct {
	t      testing.TB
	site   *site.Site
	random *rand.Rand
	now    core.Time
	events timers.Queue
	ends   map[core.Addr]*end
	// route gives the delay of each copy of a packet.
	route func(packet) []time.Duration
	sent  []packet
}

func newNetwork(t testing.TB, siteFile string, seed uint64) *network {
	s, err := site.Parse("test.toml", []byte(siteFile))
	if err != nil {
		t.Fatal(err)
	}
	return &network{
		t: t, site: s, random: rand.New(rand.NewPCG(seed, 0)), now: core.Time(time.Hour),
		ends: map[core.Addr]*end{}, route: sound,
	}
}

func sound(packet) []time.Duration { return []time.Duration{time.Millisecond} }

func (n *network) run(d time.Duration) {
	until := n.now.Add(d)
	for n.events.Next() <= until {
		n.now = max(n.now, n.events.Next())
		n.events.Run(n.now)
	}
	n.now = until
}

func (n *network) carry(p packet, delay time.Duration) {
	n.events.Set(new(timers.Timer), n.now.Add(delay), func() {
		if e := n.ends[p.to]; e != nil {
			e.deliver(p)
		}
	})
}

// An end is a table and its handler, which checks the handler's contract.
type end struct {
	core.World
	net     *network
	addr    core.Addr
	table   *Table
	alarm   timers.Timer
	paused  bool
	backlog []packet

	open          map[core.Peer]bool
	opens, closes int
	received      []*wire.Message
	onOpen        func(core.Peer)
	onMessage     func(*wire.Message)
}

// start replaces whatever ran at addr.
func (n *network) start(addr core.Addr, term uint64) *end {
	e := &end{net: n, addr: addr, open: map[core.Peer]bool{}}
	e.table = NewTable(Config{Site: n.site, Addr: addr, Term: term, World: e, Handler: e, Suspect: func(core.Addr) {}})
	n.ends[addr] = e
	e.advance()
	return e
}

func (e *end) deliver(p packet) {
	if e.paused {
		e.backlog = append(e.backlog, p)
		return
	}
	e.table.Deliver(p.from, p.segment)
	e.advance()
}

func (e *end) resume() {
	e.paused = false
	for _, p := range e.backlog {
		e.table.Deliver(p.from, p.segment)
	}
	e.backlog = nil
	e.advance()
}

func (e *end) advance() {
	if e.paused || e.net.ends[e.addr] != e {
		return
	}
	e.table.Expire()
	due := e.table.Flush()
	if due <= e.net.now {
		e.net.t.Fatalf("%v is due again at once", e.addr)
	}
	e.net.events.Set(&e.alarm, due, e.advance)
}

func (e *end) say(to core.Peer, messages ...*wire.Message) {
	for _, msg := range messages {
		e.table.Session(to).Send(msg)
	}
	e.advance()
}

func (e *end) Mono() core.Time { return e.net.now }
func (e *end) Wall() core.Time { return e.net.now }
func (e *end) Random() uint64  { return e.net.random.Uint64() }

func (e *end) Send(to core.Addr, envelope *wire.Envelope) {
	p := packet{e.addr, to, envelope.GetSegment()}
	e.net.sent = append(e.net.sent, p)
	for _, delay := range e.net.route(p) {
		e.net.carry(p, delay)
	}
}

func (e *end) Connected(peer core.Peer) {
	if e.open[peer] {
		e.net.t.Fatalf("%v connected twice to %v", e.addr, peer)
	}
	e.open[peer] = true
	e.opens++
	if e.onOpen != nil {
		e.onOpen(peer)
	}
}

func (e *end) Disconnected(peer core.Peer) {
	if !e.open[peer] {
		e.net.t.Fatalf("%v lost a session with %v that it did not have", e.addr, peer)
	}
	e.open[peer] = false
	e.closes++
}

func (e *end) Receive(peer core.Peer, msg *wire.Message) {
	if !e.open[peer] {
		e.net.t.Fatalf("%v heard from %v outside a session", e.addr, peer)
	}
	e.received = append(e.received, msg)
	if e.onMessage != nil {
		e.onMessage(msg)
	}
}

// note returns a message that carries two numbers, and is about size bytes long.
func note(stream, n uint64, size int) *wire.Message {
	quote := &wire.Quote{Job: stream, Id: n, Reason: string(make([]byte, size))}
	return &wire.Message{Body: &wire.Message_ToParent{ToParent: &wire.ToParent{Body: &wire.ToParent_Quote{Quote: quote}}}}
}

func read(msg *wire.Message) (stream, n uint64) {
	quote := msg.GetToParent().GetQuote()
	return quote.GetJob(), quote.GetId()
}

// pair returns a child's leader and an agent, with a session between them.
func pair(t *testing.T) (n *network, child, agent *end) {
	n = newNetwork(t, testSite, 1)
	child, agent = n.start(replica(childPeer, 1), 5), n.start(core.Addr{Peer: agentPeer}, 0)
	n.run(10 * time.Millisecond)
	if !child.open[agentPeer] || !agent.open[childPeer] {
		t.Fatal("no session opened")
	}
	return n, child, agent
}
