package watchdog

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"tutti/internal/contract/tether"
	"tutti/internal/contract/wire"
	"tutti/internal/scripts/step"
	"tutti/internal/scripts/tunnel"
)

// mostVisits is how many one owner may have on a machine at once.
const mostVisits = 64

// A Host meets visitors on behalf of a machine, outside its agent's loop.
type Host struct {
	// Boards gives the ways to the cluster's replicas.
	Boards tunnel.Boards
	// PorterEnv lets a porter find the same ways. It is nil in a process that no script outlives, which carries all by itself.
	PorterEnv []string

	mu     sync.Mutex
	counts map[string]int
	copies []*copying
}

// Visit meets a visitor. Share is the job's on the visit's node, or zero.
func (s *Scripts) Visit(visit *wire.Visit, share uint64) {
	switch w := s.handles[share]; {
	case visit.Hail != nil && s.tunnels[share] != nil:
		go s.tunnels[share].Answer(visit)
	case visit.Hail != nil:
		go tunnel.Answer(nil, visit, s.Host.Boards)
	case len(visit.Files) > 0:
		s.Host.ServeFiles(visit)
	case w == nil:
		go s.Host.refuse(visit, errNotRunning)
	case s.Host.PorterEnv != nil:
		go s.Host.sendPorter(visit, filepath.Base(w.spec.Scratch))
	default:
		go s.Host.meet(visit, func() (io.ReadWriteCloser, error) { return enter(filepath.Base(w.spec.Scratch)) })
	}
}

// ServeFiles meets a visitor who wants to read files, and does not wait.
func (h *Host) ServeFiles(visit *wire.Visit) {
	go h.meet(visit, func() (io.ReadWriteCloser, error) { return startReader(visit) })
}

// sendPorter has one meet a visitor, and waits for its end.
func (h *Host) sendPorter(visit *wire.Visit, mark string) {
	leave, err := h.seat(visit.Owner)
	var porter *exec.Cmd
	if err == nil {
		porter, err = h.startPorter(load{Mark: mark, Visit: visit})
	}
	if err == nil {
		_ = porter.Wait() // Its visitor can tell.
	}
	if leave(); err != nil {
		h.refuse(visit, err)
	}
}

func (h *Host) refuse(visit *wire.Visit, why error) {
	h.meet(visit, func() (io.ReadWriteCloser, error) { return nil, why })
}

// meet starts nothing until the visitor has come, and then joins it to what open gives.
func (h *Host) meet(visit *wire.Visit, open func() (io.ReadWriteCloser, error)) {
	await := tether.Host
	if visit.Abroad {
		await = tether.Abroad
	}
	visitor, err := await(context.Background(), h.Boards(tunnel.PassageOf(visit)))
	if err != nil {
		return
	}
	defer visitor.Wait()
	defer visitor.Close()
	leave, err := h.seat(visit.Owner)
	defer leave()
	var inside io.ReadWriteCloser
	if err == nil {
		inside, err = open()
	}
	link := step.NewLink(visitor, visitor)
	if err != nil {
		link.Send(&wire.Reception{Trouble: strings.ToValidUTF8(err.Error(), "?")})
		return
	}
	link.Send(&wire.Reception{})
	step.Splice(visitor, visitor, inside)
}

// seat counts a visit until it leaves, even one that is too many.
func (h *Host) seat(owner string) (leave func(), err error) {
	if h.count(owner, 1) > mostVisits {
		err = fmt.Errorf("%s has %d visits to that machine already, which is the limit", owner, mostVisits)
	}
	return func() { h.count(owner, -1) }, err
}

func (h *Host) count(owner string, change int) int {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.counts == nil {
		h.counts = map[string]int{}
	}
	h.counts[owner] += change
	return h.counts[owner]
}

var errNotRunning = errors.New("the job is not running there now")

// enter has the watchdog with this mark start a supervisor, and returns the way to that.
func enter(mark string) (net.Conn, error) {
	conn, err := step.DialEntrance(mark)
	if err != nil {
		return nil, errNotRunning
	}
	_ = conn.SetDeadline(time.Now().Add(tether.Patience)) // It fails only once reading does.
	if _, err := conn.Read(make([]byte, 1)); err != nil {
		conn.Close()
		return nil, errNotRunning
	}
	return conn, conn.SetDeadline(time.Time{})
}
