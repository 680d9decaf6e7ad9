package watchdog

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tutti/internal/contract/wire"
	"tutti/internal/scripts/step"
)

// A peer stands in for a job's node whose kernel can be made to drop every packet.
type peer struct {
	*testing.T
	*net.TCPListener
	calls atomic.Int32
}

func newPeer(t *testing.T) *peer {
	var plain net.ListenConfig
	plain.SetMultipathTCP(false) // Such a socket takes no filter.
	listener, err := plain.Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	p := &peer{T: t, TCPListener: listener.(*net.TCPListener)}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			p.calls.Add(1)
			conn.Close()
		}
	}()
	return p
}

func (p *peer) setCut(cut bool) {
	keep := unix.SockFilter{Code: unix.BPF_RET, K: 1 << 16}
	if cut {
		keep.K = 0
	}
	raw, err := p.SyscallConn()
	if err != nil || raw.Control(func(fd uintptr) {
		err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &keep})
	}) != nil || err != nil {
		p.Fatal("cannot filter the socket:", err)
	}
}

// probe asks a node that stands by whether it is cut off from the peer.
func (p *peer) probe(from *wire.Endpoint) bool {
	conn, err := step.Dial(p.Context(), from, patience)
	if err != nil {
		p.Fatal(err)
	}
	defer conn.Close()
	link, answer := step.NewLink(conn, conn), &wire.Reception{}
	link.Send(&wire.Errand{Body: &wire.Errand_Probe{Probe: &wire.Probe{Addresses: []string{p.Addr().String()}}}})
	if err := link.Receive(answer); err != nil {
		p.Fatal(err)
	}
	return answer.CutOff
}

func TestANodeTellsACutFromARouteThatItNeverHad(t *testing.T) {
	r := newRig(t, "")
	node := r.standBy()
	never, once := newPeer(t), newPeer(t)
	never.setCut(true)
	for range 2 {
		if never.probe(node) {
			t.Error("a route that never existed is taken for a cut")
		}
	}
	if once.probe(node) {
		t.Error("a sound route is taken for a cut")
	}
	blip := newPeer(t)
	blip.probe(node)
	blip.setCut(true)
	began := time.Now()
	blip.probe(node)
	if blip.setCut(false); time.Since(began) < 1500*time.Millisecond {
		r.eventually("two lost packets are forgotten", func() bool { return !blip.probe(node) })
	}
	once.setCut(true)
	r.eventually("the cut is seen", func() bool { return once.probe(node) })
	for range 5 {
		once.probe(node)
	}
	if once.setCut(false); !once.probe(node) {
		t.Error("the cut is forgotten as soon as it has healed")
	}
}

func TestAScriptThatFailsAfterACutHasHealedTellsOfIt(t *testing.T) {
	r, other := newRig(t, awaitsEnd+"; exit 1"), newPeer(t)
	r.lead(&wire.Endpoint{Address: other.Addr().String(), Key: "other"})
	r.eventually("its route is tried", func() bool { return other.calls.Load() > 1 })
	other.setCut(true)
	time.Sleep(10 * time.Second)
	other.setCut(false)
	r.write("end", "")
	if end := r.awaitEnd(wire.Outcome_OUTCOME_FAILED); !end.Unreached {
		t.Errorf("got %v", end)
	}
}

// cutLater stands in for a node that the script's own can reach, and that is cut off from the rest once it has been asked to watch them.
func cutLater(t *testing.T, key string, asked *atomic.Bool) *wire.Endpoint {
	lock, err := step.Lock(key)
	if err != nil {
		t.Fatal(err)
	}
	plain, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	listener := step.Guard(plain, lock)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() {
				defer conn.Close()
				for link, errand := step.NewLink(conn, conn), new(wire.Errand); link.Receive(errand) == nil; {
					link.Send(&wire.Reception{CutOff: errand.GetProbe() != nil && asked.Swap(true)})
					if errand.GetAllocator() {
						link.Send(&wire.Layout{})
					}
				}
			}()
		}
	}()
	return &wire.Endpoint{Address: plain.Addr().String(), Key: key}
}

func TestARollCallFindsACutBetweenTwoOtherNodes(t *testing.T) {
	r := newRig(t, awaitsEnd+"; exit 1")
	var asked atomic.Bool
	r.lead(r.another(0).standBy(), cutLater(t, "third", &asked))
	r.eventually("the nodes are asked to watch their routes", asked.Load)
	r.write("end", "")
	if end := r.awaitEnd(wire.Outcome_OUTCOME_FAILED); !end.Unreached {
		t.Errorf("got %v", end)
	}
}
