package transport

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"tutti/internal/contract/core"
	"tutti/internal/contract/pki"
	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
	"tutti/internal/upkeep/folder"
)

const twoClusters = `name = "test"
[[cluster]]
name = "a"
nodes = [{names = "a[1-2]", cpus = 1, memory = "1G"}]
[[cluster]]
name = "b"
nodes = [{names = "b[1-2]", cpus = 1, memory = "1G"}]
`

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func replica(group, n int) core.Addr { return core.Addr{Peer: core.Peer{Group: group}, Replica: n} }
func agent(group, n int) core.Addr   { return core.Addr{Peer: core.Peer{Group: group, Agent: n}} }

// A network has a port for every replica of a site. Connections to a replica
// that is not running are closed at once.
type network struct {
	tb        testing.TB
	site      *site.Site
	authority *pki.Authority
	running   map[core.Addr]*atomic.Pointer[Transport]
	// hungUp has a key for each process and the peer that it was told had gone.
	hungUp sync.Map
}

func newNetwork(tb testing.TB, text string) *network {
	n := &network{tb: tb, site: must(site.Parse("test", []byte(text))), running: map[core.Addr]*atomic.Pointer[Transport]{}}
	var d pki.Directory
	for group := range len(n.site.Clusters) + 1 {
		d.Schedulers = append(d.Schedulers, pki.Scheduler{Group: group})
		for _, addr := range folder.Replicas(n.site, group) {
			listener := must(net.Listen("tcp", "127.0.0.1:0"))
			tb.Cleanup(func() { listener.Close() })
			d.Schedulers[group].Addresses = append(d.Schedulers[group].Addresses, listener.Addr().String())
			n.running[addr] = new(atomic.Pointer[Transport])
			go accept(listener, n.running[addr])
		}
	}
	n.authority = must(pki.NewAuthority(d))
	return n
}

func accept(listener net.Listener, running *atomic.Pointer[Transport]) {
	for {
		raw, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer raw.Close()
			if t := running.Load(); t != nil {
				config := t.Credential.ServerTLS()
				config.NextProtos, config.GetConfigForClient = []string{Protocol, MemberProtocol}, t.Admit
				if conn := tls.Server(raw, config); conn.Handshake() == nil {
					t.Accept(conn)
				}
			}
		}()
	}
}

func (n *network) credential(addr core.Addr) *pki.Credential {
	return must(pki.Parse(must(n.authority.IssueProcess(addr))))
}

func (n *network) startWith(addr core.Addr, deliver func(core.Addr, *wire.Envelope)) *Transport {
	t := must(New(Config{
		Site: n.site, Credential: n.credential(addr), Deliver: deliver, Log: slog.New(slog.DiscardHandler),
		HungUp:  func(peer core.Addr) { n.hungUp.Store([2]core.Addr{addr, peer}, true) },
		Learned: func() {},
	}))
	n.tb.Cleanup(t.Close)
	if addr.Replica != 0 {
		n.running[addr].Store(t)
	}
	return t
}

type received struct {
	from core.Addr
	data []byte
}

func (n *network) start(addr core.Addr) (*Transport, <-chan received) {
	inbox := make(chan received, 2*maxQueued)
	return n.startWith(addr, func(from core.Addr, e *wire.Envelope) {
		_, _, tag := protowire.ConsumeTag(e.ProtoReflect().GetUnknown())
		data, _ := protowire.ConsumeBytes(e.ProtoReflect().GetUnknown()[tag:])
		inbox <- received{from, data}
	}), inbox
}

// holding returns an envelope that carries data in a field that no version uses.
func holding(data []byte) *wire.Envelope {
	e := new(wire.Envelope)
	e.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, 9999, protowire.BytesType), data))
	return e
}

func (l *link) state() (connected bool, queued int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.conn != nil, len(l.queue)
}

func awaitLink(a, b *Transport) {
	for {
		there, _ := a.links[b.self].state()
		if back, _ := b.links[a.self].state(); there && back {
			return
		}
		time.Sleep(time.Millisecond)
	}
}

func TestLegalPairsTalkInOrderBothWays(t *testing.T) {
	for _, pair := range [][2]core.Addr{
		{replica(1, 1), replica(1, 3)}, {replica(0, 2), replica(2, 2)}, {agent(1, 2), replica(1, 2)},
	} {
		n := newNetwork(t, twoClusters)
		a, toA := n.start(pair[0])
		b, toB := n.start(pair[1])
		awaitLink(a, b)
		for i := range 1000 {
			e := holding(bytes.Repeat([]byte{byte(i)}, i))
			a.Send(b.self, e)
			b.Send(a.self, e)
		}
		for i := range 1000 {
			atA, atB, want := <-toA, <-toB, bytes.Repeat([]byte{byte(i)}, i)
			if atA.from != b.self || atB.from != a.self || !bytes.Equal(atA.data, want) || !bytes.Equal(atB.data, want) {
				t.Fatalf("%v: envelope %d came as %v and %v", pair, i, atA, atB)
			}
		}
	}
}

// dial returns a welcomed connection, or nil.
func (n *network) dial(c *pki.Credential, to core.Addr) *tls.Conn {
	conn := must(tls.Dial("tcp", c.Address(to), c.ReplicaTLS(to)))
	n.tb.Cleanup(func() { conn.Close() })
	if _, err := conn.Read(make([]byte, 1)); err != nil {
		return nil
	}
	return conn
}

func TestOnlyLegalPeersAreAccepted(t *testing.T) {
	n := newNetwork(t, twoClusters)
	n.start(replica(0, 1))
	n.start(replica(1, 1))
	admin := must(pki.Parse(must(n.authority.IssueUser("root", true, time.Hour))))
	for _, c := range []struct {
		name string
		from *pki.Credential
		to   core.Addr
		ok   bool
	}{
		{"its own agent", n.credential(agent(1, 1)), replica(1, 1), true},
		{"an admin to a child", admin, replica(1, 1), false},
		{"an admin to the parent", admin, replica(0, 1), false},
		{"another cluster's agent", n.credential(agent(2, 1)), replica(1, 1), false},
		{"an agent to the parent", n.credential(agent(1, 1)), replica(0, 1), false},
		{"an agent that the site lacks", n.credential(agent(1, 9)), replica(1, 1), false},
		{"another cluster's replica", n.credential(replica(2, 2)), replica(1, 1), false},
		{"itself", n.credential(replica(1, 1)), replica(1, 1), false},
	} {
		if ok := n.dial(c.from, c.to) != nil; ok != c.ok {
			t.Errorf("%s: accepted is %v", c.name, ok)
		}
	}
}

func TestBadFrameEndsTheConnection(t *testing.T) {
	n := newNetwork(t, twoClusters)
	_, inbox := n.start(replica(1, 1))
	for _, frame := range [][]byte{binary.BigEndian.AppendUint32(nil, MaxFrame+1), {0, 0, 0, 2, 0xff, 0xff}} {
		conn := n.dial(n.credential(agent(1, 1)), replica(1, 1))
		must(conn.Write(frame))
		_, _ = io.Copy(io.Discard, conn)
		if len(inbox) != 0 {
			t.Errorf("%x was delivered", frame)
		}
	}
}

func TestLargeEnvelope(t *testing.T) {
	n := newNetwork(t, twoClusters)
	a, _ := n.start(replica(1, 1))
	b, inbox := n.start(replica(1, 2))
	awaitLink(a, b)
	large := bytes.Repeat([]byte("snapshot"), 8<<20)
	a.Send(b.self, holding(large))
	if got := <-inbox; !bytes.Equal(got.data, large) {
		t.Errorf("got %d bytes of %d, or other ones", len(got.data), len(large))
	}
}

func TestPeerThatReturnsHearsNothingOld(t *testing.T) {
	n := newNetwork(t, twoClusters)
	a, _ := n.start(agent(1, 1))
	b, _ := n.start(replica(1, 1))
	awaitLink(a, b)
	n.running[b.self].Store(nil)
	b.Close()
	for told := false; !told; time.Sleep(time.Millisecond) {
		_, told = n.hungUp.Load([2]core.Addr{a.self, b.self})
	}
	a.Send(b.self, holding([]byte("old")))
	b, inbox := n.start(b.self)
	awaitLink(a, b)
	a.Send(b.self, holding([]byte("new")))
	if got := <-inbox; string(got.data) != "new" {
		t.Errorf("got %q", got.data)
	}
}

func TestCloseSendsWhatIsQueued(t *testing.T) {
	n := newNetwork(t, twoClusters)
	a, _ := n.start(replica(1, 1))
	b, inbox := n.start(replica(1, 2))
	awaitLink(a, b)
	a.Send(b.self, holding([]byte("farewell")))
	a.Close()
	if got := <-inbox; string(got.data) != "farewell" {
		t.Errorf("got %q", got.data)
	}
}

// TestStuckPeersBlockNobody has more stuck peers than a pool has writers.
func TestStuckPeersBlockNobody(t *testing.T) {
	n := newNetwork(t, twoClusters)
	a, _ := n.start(replica(0, 1))
	e := holding(make([]byte, 64<<10))
	for _, addr := range append(folder.Replicas(n.site, 1), folder.Replicas(n.site, 2)...) {
		awaitLink(a, n.startWith(addr, func(core.Addr, *wire.Envelope) { <-t.Context().Done() }))
		for range 10 * maxQueued {
			a.Send(addr, e)
		}
		if _, queued := a.links[addr].state(); queued > maxQueued {
			t.Errorf("%d envelopes are queued", queued)
		}
	}
	other, inbox := n.start(replica(0, 2))
	awaitLink(a, other)
	a.Send(other.self, holding([]byte("hello")))
	if got := <-inbox; string(got.data) != "hello" {
		t.Errorf("got %q", got.data)
	}
}
