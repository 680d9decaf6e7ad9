// Package pmi serves PMI-1 and PMI-2, by which MPICH and its relatives learn their ranks
// and each other's addresses.
//
// One server has one agent's tasks of a step. Each task inherits a socket of its own, so
// nobody else can reach the server. What the tasks put is sent on at each barrier, and comes
// back with what all the others put. So every get is answered on the spot.
package pmi

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"syscall"

	"tutti/internal/contract/wire"
	"tutti/internal/scripts/step"
)

// Descriptor is where a task finds its socket. Shell scripts help themselves to the lower ones.
const Descriptor = 23

// A Server serves one agent's tasks of a step.
type Server struct {
	world *wire.World
	name  string
	tasks int
	up    func(*wire.WireUp)

	mu sync.Mutex
	// changed tells of a barrier that has been passed, or of a node's new attribute.
	changed *sync.Cond
	values  map[string]string
	// fresh has the keys and values that have been put since the last barrier.
	fresh             []string
	waiting, barriers int
	attributes        map[attribute]string
}

// An attribute is a value that only one node's tasks share.
type attribute struct {
	node int32
	key  string
}

// New returns a server for so many of a world's tasks. Up takes its messages to the step's caller.
func New(world *wire.World, tasks int, up func(*wire.WireUp)) *Server {
	s := &Server{
		world: world, name: step.PublicName(world.Key), tasks: tasks, up: up,
		values: map[string]string{}, attributes: map[attribute]string{},
	}
	s.changed = sync.NewCond(&s.mu)
	if layout := mapping(world.NodeOf); len(layout) < longestValue {
		s.values[mappingKey] = layout // Without it, MPICH compares host names.
	}
	return s
}

// Attach returns the socket that a task must have at Descriptor, and its variables.
func (s *Server) Attach(rank int32) (*os.File, []string, error) {
	pair, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, os.NewSyscallError("socketpair", err)
	}
	_ = syscall.SetNonblock(pair[0], true) // If it blocks, it costs only a thread.
	ours := os.NewFile(uintptr(pair[0]), "pmi")
	go func() {
		defer ours.Close()
		c := &client{Server: s, rank: rank, in: bufio.NewReaderSize(ours, longestRequest), out: ours}
		if err := c.serve(); !hungUp(err) {
			c.abort(1, fmt.Sprint("cannot be wired up: ", err))
			_, _ = io.Copy(io.Discard, ours) // It is about to be stopped, and must not carry on alone.
		}
	}()
	return os.NewFile(uintptr(pair[1]), "pmi"), []string{
		fmt.Sprint("PMI_FD=", Descriptor), fmt.Sprint("PMI_RANK=", rank), fmt.Sprint("PMI_SIZE=", len(s.world.NodeOf)), "PMI_JOBID=" + s.name,
	}, nil
}

func hungUp(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, syscall.EPIPE) || errors.Is(err, syscall.ECONNRESET)
}

// Pass lets the tasks past the barrier at which they all wait. It ignores any other.
func (s *Server) Pass(barrier *wire.WireUp_Barrier) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.waiting < s.tasks {
		return
	}
	for words := step.Words(barrier.Data); len(words) > 1; words = words[2:] {
		s.values[words[0]] = words[1]
	}
	s.waiting, s.barriers = 0, s.barriers+1
	s.changed.Broadcast()
}

// A client is one task's end of the server.
type client struct {
	*Server
	rank int32
	in   *bufio.Reader
	out  io.Writer
}

func (c *client) join() {
	c.up(&wire.WireUp{Rank: c.rank, Body: &wire.WireUp_Joined{Joined: wire.WireUp_PROTOCOL_PMI}})
}

func (c *client) leave() { c.up(&wire.WireUp{Rank: c.rank, Body: &wire.WireUp_Left{Left: true}}) }

func (c *client) abort(code int, cause string) { c.up(step.Abort(c.rank, code, cause)) }

func (c *client) put(key, value string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.values[key], c.fresh = value, append(c.fresh, key, value)
}

func (c *client) get(key string) (string, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	value, found := c.values[key]
	return value, found
}

// barrier returns once every rank of the world has called it.
func (c *client) barrier() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.waiting++
	if c.waiting == c.tasks {
		arrival := &wire.WireUp_Barrier{Arrived: int32(c.tasks), Data: step.JoinWords(c.fresh)}
		c.fresh = nil
		go c.up(&wire.WireUp{Rank: c.rank, Body: &wire.WireUp_Barrier_{Barrier: arrival}})
	}
	for passed := c.barriers; c.barriers == passed; {
		c.changed.Wait()
	}
}

func (c *client) putAttribute(key, value string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.attributes[attribute{c.world.NodeOf[c.rank], key}] = value
	c.changed.Broadcast()
}

func (c *client) getAttribute(key string, wait bool) (string, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for {
		if value, found := c.attributes[attribute{c.world.NodeOf[c.rank], key}]; found || !wait {
			return value, found
		}
		c.changed.Wait()
	}
}

// ring returns what the ranks on either side of this one offer it.
func (c *client) ring(left, right string) (fromLeft, fromRight string) {
	size := int32(len(c.world.NodeOf))
	key := func(side string, rank int32) string { return fmt.Sprint("ring ", side, (rank+size)%size) }
	c.put(key("left", c.rank), left)
	c.put(key("right", c.rank), right)
	c.barrier()
	fromLeft, _ = c.get(key("right", c.rank-1))
	fromRight, _ = c.get(key("left", c.rank+1))
	c.barrier() // Nobody may begin another ring until all have read this one.
	return fromLeft, fromRight
}
