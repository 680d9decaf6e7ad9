package step

import (
	"context"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"tutti/internal/contract/wire"
)

// A fakeNode answers errands as a node's endpoint does. For a supervisor it has one that says its key many times.
type fakeNode struct {
	*wire.Endpoint
	supervisors, handshakes atomic.Int32
	// told has the environment of each errand for tasks.
	told       chan string
	calls      Calls
	neighbours Neighbours
}

const repeats = 20_000

// fakeNodes stop when ctx ends. Those that do not forward hang up when they are asked to.
func fakeNodes(ctx context.Context, t *testing.T, count int, forward bool) (nodes []*fakeNode, served *sync.WaitGroup) {
	t.Helper()
	served = &sync.WaitGroup{}
	for i := range count {
		node := &fakeNode{Endpoint: &wire.Endpoint{Key: fmt.Sprint("key", i)}, told: make(chan string, 100)}
		lock, err := Lock(node.Key)
		if err != nil {
			t.Fatal(err)
		}
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { listener.Close() })
		node.Address, nodes = listener.Addr().String(), append(nodes, node)
		go func(guarded net.Listener) {
			for conn, err := guarded.Accept(); err == nil; conn, err = guarded.Accept() {
				served.Go(func() { node.serve(ctx, conn, forward) })
			}
		}(Guard(listener, lock))
	}
	return nodes, served
}

func (n *fakeNode) serve(ctx context.Context, conn net.Conn, forward bool) {
	defer conn.Close()
	link, errand := NewLink(conn, conn), &wire.Errand{}
	n.handshakes.Add(1)
	for link.Receive(errand) == nil && errand.GetProbe() != nil {
		link.Send(&wire.Reception{})
		errand = &wire.Errand{}
	}
	switch {
	case errand.GetForward() && forward:
		n.neighbours.Forward(ctx, conn, link, errand.Launch)
	case errand.GetAllocator():
		link.Send(&wire.Reception{})
		link.Send(&wire.Layout{Wish: wire.Wish_WISH_REQUEUE})
	case errand.GetTasks() > 0:
		n.supervisors.Add(1)
		n.told <- string(errand.Launch.GetEnv())
		var caller io.Writer = conn
		if errand.Call != "" {
			call, done := n.calls.Take(ctx, errand.Call, conn, link)
			defer done()
			caller = call
		}
		<-ctx.Done()
		_, _ = io.WriteString(caller, strings.Repeat(n.Key, repeats)) // The caller checks it.
	}
}

func endpointsOf(nodes []*fakeNode) (endpoints []*wire.Endpoint) {
	for _, node := range nodes {
		endpoints = append(endpoints, node.Endpoint)
	}
	return endpoints
}

func TestEachOfManyNodesGetsOneSupervisorWhoseLastWordsArrive(t *testing.T) {
	for _, forward := range []bool{true, false} {
		ctx, stop := context.WithCancel(t.Context())
		nodes, served := fakeNodes(ctx, t, 36, forward)
		via := chooseForwarders(nil, endpointsOf(nodes), nil)
		var dials, reads errgroup.Group
		for _, node := range nodes {
			dials.Go(func() error {
				set := &taskSet{way: []*wire.Endpoint{node.Endpoint}, via: via, launch: &wire.Launch{Tasks: make([]*wire.Launch_Member, 1)}}
				if err := set.connect(t.Context(), Patience); err != nil {
					return err
				}
				reads.Go(func() error {
					defer set.close() //nolint:errcheck // Everything has been read.
					if said, err := io.ReadAll(set.link.Rest()); string(said) != strings.Repeat(node.Key, repeats) {
						return fmt.Errorf("%d bytes came from %s: %w", len(said), node.Key, err)
					}
					return nil
				})
				return nil
			})
		}
		err := dials.Wait()
		stop()
		if err != nil {
			t.Fatal(err)
		}
		if err := reads.Wait(); err != nil {
			t.Error(err)
		}
		// The caller has not hung up on the forwarders, which must not keep their nodes for that.
		served.Wait()
		via.close()
		for _, node := range nodes {
			if got := node.supervisors.Load(); got != 1 {
				t.Errorf("%s started %d supervisors", node.Key, got)
			}
		}
	}
}

func TestARollIsWholeOnlyIfEveryNodeAnswers(t *testing.T) {
	order := &wire.StartShare{Task: &wire.Task{}}
	for _, forward := range []bool{true, false} {
		nodes, _ := fakeNodes(t.Context(), t, 36, forward)
		roster := &wire.Roster{Endpoints: append([]*wire.Endpoint{{}}, endpointsOf(nodes)...)}
		// A host that stalls can spoil a roll, which then only says that it does not know.
		roll := CallRoll(order, roster, false)
		for try := 0; !roll.whole && try < 10; try++ {
			roll = CallRoll(order, roster, false)
		}
		if !roll.whole || roll.wish != wire.Wish_WISH_REQUEUE {
			t.Errorf("with all nodes up, the roll is %+v", roll)
		}
		for _, gone := range []int{1, 2} {
			kept := roster.Endpoints[gone]
			roster.Endpoints[gone] = &wire.Endpoint{Address: kept.Address, Key: "another job's"}
			if CallRoll(order, roster, false).whole {
				t.Errorf("the roll was whole without node %d", gone)
			}
			roster.Endpoints[gone] = kept
		}
	}
}

func TestACallerHandshakesWithAboutTheRootOfItsNodes(t *testing.T) {
	for nodes, direct := range map[int]int{31: 31, 36: 6, 512: 23, 6000: 77} {
		endpoints := make([]*wire.Endpoint, nodes)
		for i := range endpoints {
			endpoints[i] = &wire.Endpoint{}
		}
		via, distinct := chooseForwarders(nil, endpoints, nil), map[*forwarder]bool{}
		for _, f := range via {
			distinct[f] = true
		}
		if got := nodes - len(via) + len(distinct); got != direct {
			t.Errorf("of %d nodes, %d are called directly, want %d", nodes, got, direct)
		}
	}
}

func TestAFirstStepNeedsNoHandshakeBeyondItsForwarders(t *testing.T) {
	nodes, _ := fakeNodes(t.Context(), t, 36, true)
	roster := &wire.Roster{Endpoints: append([]*wire.Endpoint{{}}, endpointsOf(nodes)...)}
	// A host that stalls can send a call the direct way, which costs a handshake. So it is enough that one try is clean.
	var handshakes int32
	for range 10 {
		if !Survey(roster, nil, &Routes{}) {
			continue
		}
		part := &Part{Group: &Group{layout: &wire.Layout{Roster: roster}}, Request: &Request{}}
		part.describe([]string{"COMMON=all"}, nil)
		for _, node := range nodes {
			node.handshakes.Store(0)
			set := newTaskSet([]*wire.Endpoint{node.Endpoint}, node.Key, part)
			set.launch.Tasks, part.taskSets = make([]*wire.Launch_Member, 1), append(part.taskSets, set)
		}
		defer part.chooseForwarders().close()
		handshakes = 0
		for i, set := range part.taskSets {
			if err := set.connect(t.Context(), Patience); err != nil {
				t.Fatal(err)
			}
			if env := <-nodes[i].told; env != "COMMON=all\x00" {
				t.Fatalf("%s was told %q", set.name, env)
			}
			handshakes += nodes[i].handshakes.Load()
		}
		if handshakes == 6 {
			return
		}
	}
	t.Errorf("the step took %d handshakes, want one for each of 6 forwarders", handshakes)
}
