// Package pmix lets Open MPI's ranks reach a PMIx server, which is the system's own libpmix.
//
// Nothing says beforehand whether a task is such a rank, as it may be a script or an interpreter.
// And a server costs more to start than most tasks do. So each task is told of a proxy, and a node's
// server is started when the first of its tasks comes in. The proxy then only passes bytes on.
package pmix

import (
	"bytes"
	"context"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os/exec"
	"sync"
	"time"

	"tutti/internal/contract/wire"
	"tutti/internal/scripts/jobenv"
	"tutti/internal/scripts/pmix/loopback"
	"tutti/internal/scripts/step"
)

const (
	// ServerWord makes the watchdog verb a node's PMIx server.
	ServerWord = "pmix"
	// longestGreeting bounds what a client sends before it has named itself.
	longestGreeting = 1024
	// strangers is how many connections may be yet to do so.
	strangers = 2 * step.MaxPerAgent
)

// A Proxy is where one agent's tasks of a step reach their nodes' servers.
type Proxy struct {
	world    *wire.World
	names    []string
	mark     string
	up       func(*wire.WireUp)
	listener *net.TCPListener

	mu sync.Mutex
	// pids waits for each task's process id, by rank, and servers has their nodes'.
	pids    map[int32]func() int
	servers map[int32]*server
}

// Open listens on loopback. Mark is the job's, and up takes messages to the step's caller.
func Open(world *wire.World, mark string, up func(*wire.WireUp)) (*Proxy, error) {
	var plain net.ListenConfig
	plain.SetMultipathTCP(false) // Trying for that would take longer than all the rest.
	listener, err := plain.Listen(context.Background(), "tcp4", "127.0.0.1:0")
	if err != nil {
		return nil, fmt.Errorf("cannot listen for PMIx, which --mpi=none would do without: %w", err)
	}
	p := &Proxy{
		world: world, names: jobenv.NodeNames(world.Nodes), mark: mark, up: up, listener: listener.(*net.TCPListener),
		pids: map[int32]func() int{}, servers: map[int32]*server{},
	}
	go p.serve()
	return p, nil
}

// Variables returns what leads a task to the proxy.
func (p *Proxy) Variables(rank int32) []string {
	node := p.world.NodeOf[rank]
	env := []string{
		"PMIX_NAMESPACE=" + p.world.Key, fmt.Sprint("PMIX_RANK=", rank), "PMIX_HOSTNAME=" + p.names[node],
		"PMIX_SECURITY_MODE=native", "PMIX_GDS_MODULE=hash",
	}
	// A client takes the newest version that it knows.
	for _, version := range []string{"2", "21", "3", "4", "41"} {
		env = append(env, fmt.Sprintf("PMIX_SERVER_URI%s=%s.%d;tcp4://%s", version, loopback.ServerName, node, p.listener.Addr()))
	}
	return env
}

// Folder returns a task's folder of shared memory, which is made only if its node's server starts.
func (p *Proxy) Folder(rank int32) string {
	return Folder(p.mark, fmt.Sprint(p.world.Key, p.world.NodeOf[rank]))
}

// Start starts a task, and lets it in.
func (p *Proxy) Start(rank int32, task *exec.Cmd) error {
	node, started := p.world.NodeOf[rank], make(chan int, 1)
	defer close(started)
	p.mu.Lock()
	if p.servers[node] == nil {
		p.servers[node] = newServer(&wire.PmixOrder{World: p.world, Node: node, Folder: p.Folder(rank)}, task.Env, p.up)
	}
	p.pids[rank] = sync.OnceValue(func() int { return <-started })
	p.mu.Unlock()
	err := task.Start()
	if err == nil {
		started <- task.Process.Pid
	}
	return err
}

// serve takes the tasks' connections until Close.
func (p *Proxy) serve() {
	for unknown := make(chan struct{}, strangers); ; {
		conn, err := p.listener.AcceptTCP()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			time.Sleep(time.Second) // It is out of descriptors.
			continue
		}
		unknown <- struct{}{}
		go func() {
			defer conn.Close()
			rank, greeting, known := p.greet(conn)
			<-unknown
			if known {
				p.admit(conn, rank, greeting)
			}
		}()
	}
}

// greet reads until a client has named itself. Every version of PMIx opens with a message
// that has the namespace, a NUL and the rank. The namespace is the world's key.
func (p *Proxy) greet(conn net.Conn) (rank int32, greeting []byte, known bool) {
	_ = conn.SetReadDeadline(time.Now().Add(time.Minute)) // It fails only if the connection is already broken.
	defer conn.SetReadDeadline(time.Time{})               //nolint:errcheck // The same.
	name, greeting := []byte(p.world.Key+"\x00"), make([]byte, 0, longestGreeting)
	for len(greeting) < longestGreeting {
		n, err := conn.Read(greeting[len(greeting):longestGreeting])
		if err != nil {
			break
		}
		greeting = greeting[:len(greeting)+n]
		for rest := greeting; len(rest) >= len(name)+4; rest = rest[1:] {
			if subtle.ConstantTimeCompare(rest[:len(name)], name) == 1 {
				return int32(binary.BigEndian.Uint32(rest[len(name):])), greeting, true
			}
		}
	}
	return 0, nil, false
}

func (p *Proxy) admit(conn *net.TCPConn, rank int32, greeting []byte) {
	node, pid := p.find(rank)
	if node == nil {
		return
	}
	server, err := node.dial(pid())
	if err != nil {
		p.up(step.Abort(rank, 1, fmt.Sprint("cannot be wired up: ", err)))
		// Open MPI would take a closed connection to mean that it is the only rank.
		_, _ = io.Copy(io.Discard, conn)
		return
	}
	step.Splice(conn, io.MultiReader(bytes.NewReader(greeting), conn), server)
}

// find returns a task's server and process id, if it is one of the proxy's.
func (p *Proxy) find(rank int32) (*server, func() int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if pid, ours := p.pids[rank]; ours {
		return p.servers[p.world.NodeOf[rank]], pid
	}
	return nil, nil
}

// Hear passes a message from the step's caller to the servers that it concerns.
func (p *Proxy) Hear(news *wire.WireUp) {
	rank := news.Rank
	if fetch := news.GetFetch(); fetch != nil {
		rank = fetch.Owner
	}
	p.each(func(s *server) {
		if news.GetBarrier() != nil || s.order.Node == p.world.NodeOf[rank] {
			go s.send(news)
		}
	})
}

// Close ends the servers, once their tasks are gone.
func (p *Proxy) Close() {
	if p.listener.Close() == nil {
		p.each((*server).close)
	}
}

func (p *Proxy) each(do func(*server)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, s := range p.servers {
		do(s)
	}
}
