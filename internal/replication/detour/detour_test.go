package detour

import (
	"testing"

	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
)

func replicaOf(group, number int) core.Addr {
	return core.Addr{Peer: core.Peer{Group: group}, Replica: number}
}

var (
	leader = replicaOf(1, 1)
	agent  = core.Addr{Peer: core.Peer{Group: 1, Agent: 1}}
)

type parcel struct {
	from, to core.Addr
	envelope *wire.Envelope
}

// A network carries envelopes in the order in which they were sent.
type network struct {
	site    *site.Site
	routers map[core.Addr]*Router
	cut     map[[2]core.Addr]bool
	now     core.Time
	queue   []parcel
}

type world struct {
	core.World
	net  *network
	addr core.Addr
}

func (w world) Mono() core.Time { return w.net.now }

func (w world) Send(to core.Addr, envelope *wire.Envelope) {
	w.net.queue = append(w.net.queue, parcel{w.addr, to, envelope})
}

func newNetwork(t *testing.T) *network {
	text := "name = 'test'\n"
	for _, name := range []string{"a", "b"} {
		text += "[[cluster]]\nname = '" + name + "'\n[[cluster.nodes]]\nnames = '" + name + "1'\ncpus = 1\nmemory = '1G'\n"
	}
	s, err := site.Parse("test.toml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return &network{site: s, routers: map[core.Addr]*Router{}, cut: map[[2]core.Addr]bool{}, now: 1 << 40}
}

func (n *network) at(addr core.Addr) *Router {
	if n.routers[addr] == nil {
		n.routers[addr] = New(world{net: n, addr: addr}, n.site, addr)
	}
	return n.routers[addr]
}

// say sends one envelope. It returns how often that was read, and how many parcels it took.
func (n *network) say(t *testing.T, from, to core.Addr) (read, parcels int) {
	t.Helper()
	n.at(from).Send(to, &wire.Envelope{Body: &wire.Envelope_Segment{Segment: &wire.Segment{Number: 7}}})
	for ; len(n.queue) > 0; parcels++ {
		p := n.queue[0]
		if n.queue = n.queue[1:]; n.cut[[2]core.Addr{p.from, p.to}] {
			continue
		}
		if writer, envelope := n.at(p.to).Receive(p.from, p.envelope); envelope != nil {
			if writer != from || p.to != to || envelope.GetSegment().GetNumber() != 7 {
				t.Fatalf("%v read %v as from %v", p.to, envelope, writer)
			}
			read++
		}
	}
	return read, parcels
}

func TestAFailedLinkIsBridgedUntilItMends(t *testing.T) {
	for _, pair := range [][2]core.Addr{{leader, agent}, {replicaOf(0, 2), leader}} {
		there, back := pair, [2]core.Addr{pair[1], pair[0]}
		for _, cuts := range [][][2]core.Addr{{there}, {back}, {there, back}, nil} {
			n := newNetwork(t)
			for _, cut := range cuts {
				n.cut[cut] = true
			}
			exchange := func() (parcels int) {
				t.Helper()
				for _, way := range [][2]core.Addr{there, back} {
					read, took := n.say(t, way[0], way[1])
					if read != 1 {
						t.Fatalf("with %v cut, %v read an envelope %d times", n.cut, way[1], read)
					}
					parcels += took
				}
				return parcels
			}
			n.at(pair[0]).Suspect(pair[1])
			for range 3 {
				exchange()
			}
			clear(n.cut)
			exchange()
			if parcels := exchange(); parcels != 2 {
				t.Errorf("after %v has mended, an exchange still takes %d parcels", cuts, parcels)
			}
		}
	}
}

func TestASenderThatHasBootedIsHeard(t *testing.T) {
	n := newNetwork(t)
	n.cut[[2]core.Addr{leader, agent}] = true
	for _, n.now = range []core.Time{1 << 40, 1 << 30, 1 << 41} {
		delete(n.routers, leader)
		n.at(leader).Suspect(agent)
		if read, _ := n.say(t, leader, agent); read != 1 {
			t.Errorf("with its clock at %d, the sender was read %d times", n.now, read)
		}
	}
}

func TestOnlyReplicasOfTheTwoGroupsSpeakForOthers(t *testing.T) {
	parent := replicaOf(0, 1)
	other := core.Addr{Peer: core.Peer{Group: 1, Agent: 2}}
	for name, c := range map[string]struct{ from, to, neighbour, self core.Addr }{
		"an agent as another":           {agent, leader, other, leader},
		"the same, through a follower":  {agent, leader, other, replicaOf(1, 2)},
		"an agent as the parent":        {parent, leader, agent, leader},
		"one cluster as another":        {leader, parent, replicaOf(2, 1), parent},
		"the parent as an agent":        {agent, leader, parent, leader},
		"a replica as its mate":         {replicaOf(1, 2), leader, replicaOf(1, 3), leader},
		"an agent to the parent":        {agent, parent, agent, leader},
		"a cluster to another":          {leader, replicaOf(2, 1), leader, replicaOf(1, 2)},
		"through an agent":              {leader, other, leader, agent},
		"an envelope for another agent": {leader, other, replicaOf(1, 2), agent},
	} {
		n := newNetwork(t)
		detour := &wire.Detour{From: encode(c.from), To: encode(c.to), Envelope: &wire.Envelope{Copied: &wire.Copied{Number: 1}}}
		_, read := n.at(c.self).Receive(c.neighbour, &wire.Envelope{Body: &wire.Envelope_Detour{Detour: detour}})
		if read != nil || len(n.queue) > 0 {
			t.Errorf("%s: read %v, and passed on %v", name, read, n.queue)
		}
	}
}
