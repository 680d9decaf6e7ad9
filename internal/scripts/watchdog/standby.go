package watchdog

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os/signal"
	"os/user"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/watch"
	"tutti/internal/scripts/jobenv"
	"tutti/internal/scripts/step"
)

// strangers is how many connections may be yet to show the key.
const strangers = 1024

var standsBy = watch.StandsBy

// standBy opens an endpoint, and starts a supervisor for each caller that has its key.
// It returns once the watchdog has stopped the share, and their output has left.
// An endpoint that cannot be opened fails only the commands, as a script may run none.
func standBy(spec *rows.WatchdogSpec) error {
	order := spec.Order
	ctx, cancel := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer cancel()
	listener, endpoint, owner, err := openEndpoint(spec)
	switch _, mayPass := errors.AsType[lookupError](err); {
	case err != nil && order.Task.Script != nil:
		return err // Piece 0 could not learn of the trouble.
	case mayPass && !order.Task.NoRequeue:
		return err // Another try may find the account, and steps here would fail the job.
	case err != nil:
		endpoint = &wire.Endpoint{Trouble: strings.ToValidUTF8(err.Error(), "?")}
	}
	// No step hears of a node that may be unfit before its start, and so before an inquiry.
	sound := func() bool { return endpoint.Trouble == "" && findFolder(order) == nil }
	told := sound() && tell(&wire.ShareState{Endpoint: endpoint}) == nil
	var serving sync.WaitGroup
	start := &start{done: make(chan struct{})}
	if listener != nil {
		tasks := int(slices.Max(append(order.Setting.Cpus, 1))) * len(order.Nodes)
		serving.Go(func() { serve(ctx, listener, newReceiver(ctx, start, mark(spec), tasks)) })
	}
	passed := make(chan error, 1)
	go func() { passed <- passGate(order) }()
	select {
	case err = <-passed:
	case <-ctx.Done():
		return errStopped
	}
	if start.env = []string{mark(spec)}; err == nil && order.Task.Script != nil {
		start.env = environment(spec, owner, "/")
	}
	if err == nil && !told {
		err = tell(&wire.ShareState{Endpoint: endpoint, Misfired: !sound()})
	}
	if err == nil {
		err = begin(order)
	}
	if err != nil {
		return err // The pipe is still open, to say why.
	}
	if err := syscall.Close(inherited); err != nil {
		return err
	}
	close(start.done)
	<-ctx.Done()
	serving.Wait()
	return nil
}

// A start is that of a share which stands by. Its listener answers the survey of routes before that, and runs nothing.
type start struct {
	done chan struct{}
	env  []string
}

// await returns the supervisors' environment, unless the share is stopped before it has started.
func (s *start) await(ctx context.Context) (env []string, started bool) {
	select {
	case <-s.done:
	case <-ctx.Done():
	}
	select {
	case <-s.done:
		return s.env, true
	default:
		return nil, false
	}
}

// serve returns once ctx has ended, and its callers' errands have.
func serve(ctx context.Context, listener net.Listener, receiver *receiver) {
	context.AfterFunc(ctx, func() { listener.Close() })
	var callers sync.WaitGroup
	for unknown := make(chan struct{}, strangers); ; {
		conn, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			break
		} else if err != nil {
			time.Sleep(killRetry) // It is out of descriptors.
			continue
		}
		unknown <- struct{}{}
		callers.Go(func() {
			defer conn.Close()
			brief, cancel := context.WithTimeout(ctx, step.Patience)
			err := conn.(*tls.Conn).HandshakeContext(brief)
			cancel()
			<-unknown
			if err == nil {
				receiver.receive(ctx, conn)
			}
		})
	}
	callers.Wait()
}

// findFolder returns why the script's tasks could not work in its folder, if that shows at once.
func findFolder(order *wire.StartShare) error {
	found := make(chan error, 1)
	go func() { found <- unix.Access(cmp.Or(order.Setting.Dir, "/"), unix.X_OK) }()
	select {
	case err := <-found:
		if err != nil {
			return fmt.Errorf("%w: %w", errNoFolder, err)
		}
	case <-time.After(longestNap): // It may be being mounted.
	}
	return nil
}

// openEndpoint becomes the owner and listens.
func openEndpoint(spec *rows.WatchdogSpec) (net.Listener, *wire.Endpoint, *user.User, error) {
	order := spec.Order
	owner, err := awaitOwner(order)
	if err != nil {
		return nil, nil, nil, err
	}
	host, port := order.Setting.Host, 0
	endpoint := &wire.Endpoint{Key: rand.Text()}
	if piece := int(order.Task.Piece); order.Task.Script != nil {
		endpoint, port = step.EndpointOfPiece(order, piece), jobenv.Port(order, piece)
	}
	config, err := step.Lock(endpoint.Key)
	if err != nil {
		return nil, nil, nil, err
	}
	var listener net.Listener
	if socket := handedEndpoint(spec); socket != nil {
		defer socket.Close()
		listener, err = net.FileListener(socket)
	} else {
		listener, err = step.Listen(host, port)
	}
	if err != nil {
		return nil, nil, nil, err
	}
	endpoint.Public, _ = step.KeyPair(endpoint.Key)
	endpoint.Address = net.JoinHostPort(host, strconv.Itoa(portOf(listener)))
	return step.Guard(listener, config), endpoint, owner, nil
}
