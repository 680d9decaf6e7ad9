// Package pmix lets Open MPI's ranks reach a PMIx server, which is the system's own libpmix.
//
// Nothing says beforehand whether a task is such a rank, as it may be a script or an interpreter.
// And a server costs more to start than most tasks do. So each task is told of a door, and a node's
// server is started when the first of its tasks comes in. The door then only passes bytes on.
package pmix

import (
	"bytes"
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

// A Door is where one agent's tasks of a step reach their nodes' servers.
type Door struct {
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
func Open(world *wire.World, mark string, up func(*wire.WireUp)) (*Door, error) {
	listener, err := net.ListenTCP("tcp4", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return nil, fmt.Errorf("cannot listen for PMIx, which --mpi=none would do without: %w", err)
	}
	d := &Door{
		world: world, names: jobenv.NodeNames(world.Nodes), mark: mark, up: up, listener: listener,
		pids: map[int32]func() int{}, servers: map[int32]*server{},
	}
	go d.serve()
	return d, nil
}

// Variables returns what leads a task to the door.
func (d *Door) Variables(rank int32) []string {
	node := d.world.NodeOf[rank]
	env := []string{
		"PMIX_NAMESPACE=" + d.world.Key, fmt.Sprint("PMIX_RANK=", rank), "PMIX_HOSTNAME=" + d.names[node],
		"PMIX_SECURITY_MODE=native", "PMIX_GDS_MODULE=hash",
	}
	// A client takes the newest version that it knows.
	for _, version := range []string{"2", "21", "3", "4", "41"} {
		env = append(env, fmt.Sprintf("PMIX_SERVER_URI%s=%s.%d;tcp4://%s", version, loopback.ServerName, node, d.listener.Addr()))
	}
	return env
}

// Folder returns a task's folder of shared memory, which is made only if its node's server starts.
func (d *Door) Folder(rank int32) string {
	return Folder(d.mark, fmt.Sprint(d.world.Key, d.world.NodeOf[rank]))
}

// Start starts a task, and lets it in.
func (d *Door) Start(rank int32, task *exec.Cmd) error {
	node, started := d.world.NodeOf[rank], make(chan int, 1)
	defer close(started)
	d.mu.Lock()
	if d.servers[node] == nil {
		d.servers[node] = newServer(&wire.PmixOrder{World: d.world, Node: node, Folder: d.Folder(rank)}, task.Env, d.up)
	}
	d.pids[rank] = sync.OnceValue(func() int { return <-started })
	d.mu.Unlock()
	err := task.Start()
	if err == nil {
		started <- task.Process.Pid
	}
	return err
}

// serve takes the tasks' connections until Close.
func (d *Door) serve() {
	for unknown := make(chan struct{}, strangers); ; {
		conn, err := d.listener.AcceptTCP()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			time.Sleep(time.Second) // It is out of descriptors.
			continue
		}
		unknown <- struct{}{}
		go func() {
			defer conn.Close()
			rank, greeting, known := d.greet(conn)
			if <-unknown; known {
				d.admit(conn, rank, greeting)
			}
		}()
	}
}

// greet reads until a client has named itself. Every version of PMIx opens with a message
// that has the namespace, a NUL and the rank. The namespace is the world's key.
func (d *Door) greet(conn net.Conn) (rank int32, greeting []byte, known bool) {
	_ = conn.SetReadDeadline(time.Now().Add(time.Minute)) // It fails only if the connection is already broken.
	defer conn.SetReadDeadline(time.Time{})               //nolint:errcheck // The same.
	name, greeting := []byte(d.world.Key+"\x00"), make([]byte, 0, longestGreeting)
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

func (d *Door) admit(conn *net.TCPConn, rank int32, greeting []byte) {
	node, pid := d.find(rank)
	if node == nil {
		return
	}
	server, err := node.dial(pid())
	if err != nil {
		d.up(step.Abort(rank, 1, fmt.Sprint("cannot be wired up: ", err)))
		// Open MPI would take a closed connection to mean that it is the only rank.
		_, _ = io.Copy(io.Discard, conn)
		return
	}
	step.Splice(conn, io.MultiReader(bytes.NewReader(greeting), conn), server)
}

// find returns a task's server and process id, if it is one of the door's.
func (d *Door) find(rank int32) (*server, func() int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if pid, ours := d.pids[rank]; ours {
		return d.servers[d.world.NodeOf[rank]], pid
	}
	return nil, nil
}

// Hear passes a message from the step's caller to the servers that it concerns.
func (d *Door) Hear(news *wire.WireUp) {
	rank := news.Rank
	if fetch := news.GetFetch(); fetch != nil {
		rank = fetch.Owner
	}
	d.each(func(s *server) {
		if news.GetFence() != nil || s.order.Node == d.world.NodeOf[rank] {
			go s.send(news)
		}
	})
}

// Close ends the servers, once their tasks are gone.
func (d *Door) Close() {
	if d.listener.Close() == nil {
		d.each((*server).close)
	}
}

func (d *Door) each(do func(*server)) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, s := range d.servers {
		do(s)
	}
}
