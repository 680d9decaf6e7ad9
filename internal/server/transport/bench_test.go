package transport

import (
	"fmt"
	"runtime"
	"sync"
	"testing"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/upkeep/folder"
)

// echo starts a process that sends every envelope back.
func (n *network) echo(addr core.Addr) *Transport {
	var t *Transport
	started := make(chan struct{})
	defer close(started)
	t = n.startWith(addr, func(from core.Addr, e *wire.Envelope) {
		<-started
		t.Send(from, e)
	})
	return t
}

// BenchmarkEcho times a 200-byte envelope there and back, with some in flight.
func BenchmarkEcho(b *testing.B) {
	for _, window := range []int{1, 1000} {
		b.Run(fmt.Sprint(window), func(b *testing.B) {
			n := newNetwork(b, twoClusters)
			flying := make(chan struct{}, window)
			a := n.startWith(replica(1, 1), func(core.Addr, *wire.Envelope) { <-flying })
			awaitLink(a, n.echo(replica(1, 2)))
			e := holding(make([]byte, 200))
			for b.Loop() {
				flying <- struct{}{}
				a.Send(replica(1, 2), e)
			}
		})
	}
}

// BenchmarkReturn times how long a replica that comes back waits to be dialled.
func BenchmarkReturn(b *testing.B) {
	n := newNetwork(b, twoClusters)
	dialler := n.echo(replica(1, 2))
	for b.Loop() {
		returned := n.echo(replica(1, 1))
		awaitLink(dialler, returned)
		returned.Close()
	}
}

// BenchmarkAgents times one envelope to each of 1,000 agents and back. Its memory
// figure covers both ends of a connection.
func BenchmarkAgents(b *testing.B) {
	n := newNetwork(b, `name = "test"
[[cluster]]
name = "a"
replicas = 1
nodes_per_agent = 1
nodes = [{names = "a[1-1000]", cpus = 1, memory = "1G"}]`)
	var replies sync.WaitGroup
	before := liveBytes()
	leader := n.startWith(replica(1, 1), func(core.Addr, *wire.Envelope) { replies.Done() })
	addrs := folder.Agents(n.site, 1)
	var agents []*Transport
	for _, addr := range addrs {
		agents = append(agents, n.echo(addr))
	}
	for _, a := range agents {
		awaitLink(a, leader)
	}
	e := holding(make([]byte, 200))
	for b.Loop() {
		replies.Add(len(addrs))
		for _, addr := range addrs {
			leader.Send(addr, e)
		}
		replies.Wait()
	}
	b.ReportMetric(float64(liveBytes()-before)/float64(len(addrs)), "B/agent")
}

func liveBytes() uint64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return stats.HeapAlloc + stats.StackInuse
}
