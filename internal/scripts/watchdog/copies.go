package watchdog

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/tether"
	"tutti/internal/contract/wire"
	"tutti/internal/scripts/staging"
	"tutti/internal/scripts/step"
)

const (
	// copyRest comes between two tries.
	copyRest = 200 * time.Millisecond
	// A file may change in so many tries before that is its owner's to mend, and a copier may die in as many.
	mostChanges, mostDeaths = 3, 5
	// mostCopies bounds one owner's on a machine.
	mostCopies = 256
)

var errCopyStopped = errors.New("the transfer is over")

// A copying is this machine's end of a transfer. It makes one try after another, for as long as its order is repeated.
type copying struct {
	order *wire.CopyOrder
	stop  context.CancelCauseFunc
	lease *time.Timer
	// finished is closed with its last report.
	finished chan struct{}

	mu     sync.Mutex
	report *wire.CopyReport
}

// Copy implements agent.Copier.
func (s *Scripts) Copy(order *wire.CopyOrder, answer func(*wire.CopyReport)) {
	var report *wire.CopyReport
	s.background(func() { report = s.Host.Copy(order) }, func() { answer(report) })
}

// Copy implements bridge.Machine. It answers once the transfer has finished, or the order is due to be repeated.
func (h *Host) Copy(order *wire.CopyOrder) *wire.CopyReport {
	c := h.copyingFor(order)
	if c == nil {
		return &wire.CopyReport{Token: order.Token, Far: !order.Home}
	} else if order.Stop {
		c.stop(errCopyStopped)
	}
	select {
	case <-c.finished:
	case <-time.After(core.CopyPeriod):
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	report := proto.CloneOf(c.report)
	report.Token, report.Far = order.Token, !order.Home
	return report
}

// copyingFor finds or begins what an order is about. It returns nil if that must wait for others.
func (h *Host) copyingFor(order *wire.CopyOrder) *copying {
	h.mu.Lock()
	defer h.mu.Unlock()
	owned := 0
	for _, c := range h.copies {
		sameEnd := c.order.Id == order.Id && c.order.Sends == order.Sends && c.order.Owner == order.Owner && c.order.Partner == order.Partner
		switch {
		case sameEnd && c.order.Token == order.Token:
			c.lease.Reset(core.CopyLease)
			return c
		case sameEnd:
			c.lease.Reset(0) // Its leader has been replaced.
		case c.order.Owner == order.Owner:
			owned++
		}
	}
	if owned >= mostCopies {
		return nil
	}
	ctx, stop := context.WithCancelCause(context.Background())
	c := &copying{order: order, stop: stop, finished: make(chan struct{}), report: &wire.CopyReport{}}
	if order.Stop {
		stop(errCopyStopped)
	}
	forget := func() {
		stop(nil)
		h.mu.Lock()
		defer h.mu.Unlock()
		h.copies = slices.DeleteFunc(h.copies, func(other *copying) bool { return other == c })
	}
	c.lease, h.copies = time.AfterFunc(core.CopyLease, forget), append(h.copies, c)
	go func() {
		h.keepCopying(ctx, c)
		if errors.Is(context.Cause(ctx), errCopyStopped) {
			forget()
		}
	}()
	return c
}

// keepCopying returns once ctx has ended. Only the home's end knows when the transfer is finished, since the other's last word may be lost.
func (h *Host) keepCopying(ctx context.Context, c *copying) {
	var tries, changes, deaths int
	tidy := false
	for ; ctx.Err() == nil; sleep(ctx, copyRest) {
		connections := h.meetForCopy(ctx, c.order)
		if connections == nil {
			break
		}
		report, err := runCopier(ctx, c.order, connections, c.tell)
		tries++
		tidy = tries == 1 && report.Finished && report.Trouble == "" && report.Changed == ""
		switch {
		case err != nil && ctx.Err() == nil:
			if deaths++; deaths >= mostDeaths {
				report.Finished, report.Local, report.Trouble = true, true, strings.ToValidUTF8("the process that copies keeps failing: "+err.Error(), "?")
			}
		case !c.order.Home:
			report = &wire.CopyReport{}
		case report.Changed != "":
			if changes++; changes < mostChanges {
				report.Finished, report.Trouble = false, ""
			}
		}
		if c.tell(report); report.Finished && c.order.Home {
			close(c.finished)
			<-ctx.Done()
		}
	}
	if !tidy && !c.order.Sends && errors.Is(context.Cause(ctx), errCopyStopped) {
		order := proto.CloneOf(c.order)
		order.Stop = true
		_, _ = runCopier(context.WithoutCancel(ctx), order, nil, nil) // Partial files that stay do no harm.
	}
}

func (c *copying) tell(report *wire.CopyReport) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.report = report
}

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}

// meetForCopy returns plain connections to the other end, by way of the leader of the parent at the workflow's home. It returns nil once ctx has ended.
func (h *Host) meetForCopy(ctx context.Context, order *wire.CopyOrder) []*os.File {
	for ctx.Err() == nil {
		// Once the other end has come for one connection, it soon does for all, or has given this try up.
		brief, cancel := context.WithCancel(ctx)
		hurry := sync.OnceFunc(func() { time.AfterFunc(tether.FirstPatience, cancel) })
		var calls sync.WaitGroup
		files := make([]*os.File, staging.Connections)
		for i := range files {
			calls.Go(func() {
				if conn := tether.Bulk(brief, h.Boards(CopyPassage(order, i))); conn != nil {
					hurry()
					files[i] = asFile(conn)
				}
			})
		}
		calls.Wait()
		if cancel(); !slices.Contains(files, nil) {
			return files
		}
		closeAll(files)
		sleep(ctx, copyRest)
	}
	return nil
}

// CopyPassage returns the first word of one of a transfer's connections.
func CopyPassage(order *wire.CopyOrder, connection int) *wire.Passage {
	token := fmt.Sprintf("%.*s%c", tether.TokenLength-1, order.Token, 'a'+connection)
	return &wire.Passage{Token: token, Abroad: true, Partner: order.Partner, Bulk: true, Sends: order.Sends}
}

// asFile makes a connection fit to be inherited. It returns nil if there is no room for another file.
func asFile(conn net.Conn) *os.File {
	if socket, ok := conn.(*net.TCPConn); ok {
		defer conn.Close()
		file, _ := socket.File()
		return file
	}
	// It is a stream within an ssh session.
	pair, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC|syscall.SOCK_NONBLOCK, 0)
	if err != nil {
		conn.Close()
		return nil
	}
	go func() {
		defer conn.Close()
		step.Splice(conn, conn, os.NewFile(uintptr(pair[0]), "connection"))
	}()
	return os.NewFile(uintptr(pair[1]), "connection")
}

func closeAll(files []*os.File) {
	for _, file := range files {
		file.Close()
	}
}

// runCopier has a process make one try, and returns its last report. It does not wait for one that is killed, since a file system may have hung.
func runCopier(ctx context.Context, order *wire.CopyOrder, connections []*os.File, progress func(*wire.CopyReport)) (*wire.CopyReport, error) {
	cmd, report := step.Self("watchdog", copierWord), &wire.CopyReport{}
	cmd.ExtraFiles = connections
	in, inErr := cmd.StdinPipe()
	out, outErr := cmd.StdoutPipe()
	err := errors.Join(inErr, outErr)
	if err == nil {
		err = cmd.Start()
	}
	if closeAll(connections); err != nil {
		return report, err
	}
	defer func() { go cmd.Wait() }() //nolint:errcheck // Its reports say how it went.
	defer context.AfterFunc(ctx, func() {
		_ = cmd.Process.Kill() // It may have exited.
		out.Close()
	})()
	link := step.NewLink(out, in)
	for link.Send(order); ; progress(report) {
		next := &wire.CopyReport{}
		if link.Receive(next) != nil {
			return &wire.CopyReport{Bytes: report.Bytes, Done: report.Done}, errors.New("it was killed")
		}
		if report = next; report.Finished || !report.Connected {
			return report, nil
		}
	}
}
