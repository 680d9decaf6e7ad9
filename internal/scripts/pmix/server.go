package pmix

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/prometheus/procfs"

	"tutti/internal/contract/wire"
	"tutti/internal/scripts/jobenv"
	"tutti/internal/scripts/lineage"
	"tutti/internal/scripts/pmix/loopback"
	"tutti/internal/scripts/step"
)

// systemLibrary is the name of every libpmix since version 2.
const systemLibrary = "libpmix.so.2"

// A server is the process that runs libpmix for one node, as its proxy sees it.
type server struct {
	order *wire.PmixOrder
	env   []string
	up    func(*wire.WireUp)

	starting sync.Once
	ready    *wire.PmixReady
	trouble  error
	// started is closed once it takes messages on link, and closed once it is not wanted.
	started, closed chan struct{}
	link            *step.Link
}

func newServer(order *wire.PmixOrder, env []string, up func(*wire.WireUp)) *server {
	return &server{order: order, env: env, up: up, ready: &wire.PmixReady{}, started: make(chan struct{}), closed: make(chan struct{})}
}

// dial connects to the server, which it first starts for the task with this process id.
func (s *server) dial(task int) (net.Conn, error) {
	s.starting.Do(func() { s.trouble = s.start(task) })
	if s.trouble != nil {
		return nil, s.trouble
	}
	if s.ready.Socket != "" {
		return net.Dial("unix", s.ready.Socket)
	}
	dialer := net.Dialer{Control: func(_, _ string, raw syscall.RawConn) (err error) {
		return cmp.Or(raw.Control(func(fd uintptr) { err = loopback.Sign(int(fd), s.ready.Signature) }), err)
	}}
	dialer.SetMultipathTCP(false) // It cannot be signed.
	return dialer.Dial("tcp4", fmt.Sprint("127.0.0.1:", s.ready.Port))
}

func (s *server) start(task int) error {
	cmd, err := command()
	if err != nil {
		return err
	}
	// With the tasks' environment, it has the job's mark and finds what libpmix needs.
	cmd.Env = slices.DeleteFunc(slices.Clone(s.env), jobenv.WiresUp)
	cmd.Stderr, cmd.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Setpgid: true}
	out, outErr := cmd.StdinPipe()
	in, inErr := cmd.StdoutPipe()
	if err := cmp.Or(outErr, inErr); err != nil {
		return err
	}
	if err := cmd.Start(); err != nil {
		return fmt.Errorf("cannot start a PMIx server: %w", err)
	}
	go func() {
		<-s.closed
		out.Close()
	}()
	s.link, s.order.Library = step.NewLink(in, out), cmp.Or(libraryOf(task), systemLibrary)
	s.link.Send(s.order)
	if err := s.link.Receive(s.ready); err != nil {
		return fmt.Errorf("the PMIx server died as it started with %s", s.order.Library)
	}
	if s.ready.Trouble != "" {
		return errors.New(s.ready.Trouble)
	}
	close(s.started)
	go s.follow(in)
	return cmd.Process.Release() // The supervisor reaps it.
}

// follow passes on what the server says.
func (s *server) follow(in io.Closer) {
	defer in.Close()
	for news := (&wire.WireUp{}); s.link.Receive(news) == nil; news = (&wire.WireUp{}) {
		s.up(news)
	}
	select {
	case <-s.closed:
	default:
		s.up(step.Abort(int32(slices.Index(s.order.World.NodeOf, s.order.Node)), 1, "lost its PMIx server, which died"))
	}
}

// send drops a barrier that cannot concern the server. A fetch waits for it to start.
func (s *server) send(news *wire.WireUp) {
	if news.GetFetch() != nil {
		select {
		case <-s.started:
		case <-s.closed:
		}
	}
	select {
	case <-s.started:
		s.link.Send(news)
	default:
	}
}

func (s *server) close() { close(s.closed) }

// libraryOf returns the libpmix that a process or one below it has loaded, if any. A centre
// has many MPI modules, each with its own, and that one is sure to suit its client.
func libraryOf(task int) string {
	below, _ := lineage.Below(task) // Without them, the node's own library serves.
	for _, pid := range append([]int{task}, below...) {
		process, err := procfs.NewProc(pid)
		if err != nil {
			continue
		}
		maps, _ := process.ProcMaps() // One that has ended has none.
		for _, m := range maps {
			if !strings.HasPrefix(filepath.Base(m.Pathname), systemLibrary) {
				continue
			}
			// It may have been deleted, or be only in the task's container.
			if _, err := os.Stat(m.Pathname); err == nil {
				return m.Pathname
			}
		}
	}
	return ""
}
