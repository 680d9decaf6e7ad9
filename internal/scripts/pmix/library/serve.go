// Package library is the process that runs libpmix as one node's PMIx server.
//
// It loads the library as it starts, with no cgo, so building Tutti needs neither PMIx nor a C
// compiler. A program that imports it is linked dynamically.
package library

import (
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"tutti/internal/contract/wire"
	"tutti/internal/scripts/pmix/loopback"
	"tutti/internal/scripts/step"
)

// settings keep libpmix to what every client understands, whatever the site's files say: no
// shared memory, no MUNGE, and maps that are text.
var settings = map[string]string{
	"PMIX_MCA_gds": "hash", "PMIX_MCA_psec": "native", "PMIX_MCA_preg": "^compress",
	// With epoll, it would go on watching a socket that guardListener has replaced.
	"EVENT_NOEPOLL": "1",
	// That part of hwloc binds itself to each CPU in turn, and so waits behind whatever is running there.
	"HWLOC_COMPONENTS": "-x86",
}

// Serve does what standard input orders, until it ends.
func Serve() error {
	// Ranks that are told to stop still need their server, to save their work and finalize.
	signal.Ignore(syscall.SIGTERM, syscall.SIGINT, syscall.SIGHUP, syscall.SIGPIPE)
	link, order := step.NewLink(os.Stdin, takeOutput()), &wire.PmixOrder{}
	if err := link.Receive(order); err != nil {
		return errors.New("only tutti starts a PMIx server")
	}
	if err := os.Mkdir(order.Folder, 0o700); err != nil {
		link.Send(&wire.PmixReady{Trouble: err.Error()})
		return nil //nolint:nilerr // The proxy tells the user.
	}
	defer os.RemoveAll(order.Folder)
	h := &host{link: link, order: order, waiting: map[any]callback{}}
	ready, err := h.start()
	if err != nil {
		link.Send(&wire.PmixReady{Trouble: strings.ToValidUTF8(err.Error(), "?")})
		return nil //nolint:nilerr // As above.
	}
	link.Send(ready)
	for news := (&wire.WireUp{}); link.Receive(news) == nil; news = (&wire.WireUp{}) {
		h.hear(news)
	}
	return nil
}

// takeOutput keeps standard output for messages, and sends what libpmix prints to standard error.
func takeOutput() *os.File {
	output, err := unix.FcntlInt(uintptr(syscall.Stdout), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil || unix.Dup2(syscall.Stderr, syscall.Stdout) != nil {
		return os.Stdout
	}
	return os.NewFile(uintptr(output), "link")
}

func (h *host) start() (ready *wire.PmixReady, err error) {
	for name, value := range settings {
		if err := os.Setenv(name, value); err != nil {
			return nil, err
		}
	}
	if h.calls, err = load(h.order.Library); err != nil {
		return nil, fmt.Errorf("it uses PMIx, and the node's libpmix cannot be loaded: %w", err)
	}
	var b infos
	defer b.Unpin()
	options := b.of(
		"pmix.srv.nspace", loopback.ServerName, "pmix.srv.rank", rankValue(h.order.Node), "pmix.hname", h.names()[h.order.Node],
		"pmix.srvr.tmpdir", h.order.Folder, "pmix.sys.tmpdir", h.order.Folder)
	if err := h.check("start", h.init(h.newModule(), options, uint64(len(options)))); err != nil {
		return nil, err
	}
	if ready, err = guardListener(h.order.Folder); err != nil {
		return nil, err
	}
	return ready, h.register()
}
