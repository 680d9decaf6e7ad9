package faults

import (
	"context"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"tutti/check/record"
)

// A network carries every connection to a replica, so that it can cut any of them.
// A cut holds bytes back and closes nothing, as a real one does.
type network struct {
	mu   sync.RWMutex
	cuts []*record.Fault
	// delay comes before each write, so bytes take up to twice as long.
	delay time.Duration
}

// cut puts a cut in force, and returns the function that heals it.
func (n *network) cut(fault *record.Fault) (heal func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.cuts = append(n.cuts, fault)
	return func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.cuts = slices.DeleteFunc(n.cuts, func(cut *record.Fault) bool { return cut == fault })
	}
}

// await returns once one process can send to another.
func (n *network) await(from, to string) {
	has := slices.Contains[[]string]
	blocked := func() bool {
		n.mu.RLock()
		defer n.mu.RUnlock()
		return slices.ContainsFunc(n.cuts, func(cut *record.Fault) bool {
			return has(cut.Procs, from) && has(cut.Others, to) || !cut.OneWay && has(cut.Procs, to) && has(cut.Others, from)
		})
	}
	for blocked() {
		time.Sleep(20 * time.Millisecond)
	}
}

// relay gives the address at which one process reaches a replica, which listens at target.
func (n *network) relay(ctx context.Context, from, to, target string) (string, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			go n.join(near, from, to, target)
		}
	}()
	return listener.Addr().String(), nil
}

func (n *network) join(near net.Conn, from, to, target string) {
	defer near.Close()
	n.await(from, to)
	far, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	go n.carry(near, far, from, to)
	n.carry(far, near, to, from)
}

func (n *network) carry(source, sink net.Conn, from, to string) {
	_, _ = io.Copy(gate{sink, func() { time.Sleep(n.delay); n.await(from, to) }}, source) // Either way, the connection is over.
	n.await(from, to)
	sink.Close()
}

// A gate waits before each write.
type gate struct {
	sink io.Writer
	wait func()
}

func (g gate) Write(data []byte) (int, error) {
	g.wait()
	return g.sink.Write(data)
}
