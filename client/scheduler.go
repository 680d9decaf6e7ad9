package client

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	"tutti/api/tuttiv1"
	"tutti/api/tuttiv1/tuttiv1connect"
	"tutti/internal/contract/core"
	"tutti/internal/contract/endpoint"
	"tutti/internal/contract/pki"
)

const (
	// patience is how long a call runs before the other replicas are asked whether
	// one of them leads. The try itself goes on, so a slow leader is not sent the
	// same work twice.
	patience = 200 * time.Millisecond
	// probeGap is the time between two such questions to one replica.
	probeGap = 25 * time.Millisecond
	// deadAfter is how long a connection or a probe may go without a sign of life.
	deadAfter = 5 * time.Second
)

type api = tuttiv1connect.SchedulerClient

// A scheduler is one group of replicas, numbered from 0.
type scheduler struct {
	name      string
	group     int
	since     uint64
	overSSH   bool
	directory *directory
	at        atomic.Pointer[whereabouts]
	transport *http.Transport
	// leader is the replica that answered last.
	leader   atomic.Int32
	lookouts [core.MaxReplicas]lookout
	detour   detour
	// dropped is set once the directory no longer has it.
	dropped atomic.Bool
	// silent is when it let a question about a key go unanswered, unless it has answered one since.
	silent atomic.Pointer[silence]
	// probed is set while a silent one is being asked again.
	probed atomic.Bool
	// seeking is set while others are asked whether it has moved.
	seeking atomic.Bool
	// askingForChanges is set while it is called on behalf of a stream.
	askingForChanges atomic.Bool
	// first is its entry in the credential, or in the first directory that had it.
	first pki.Scheduler
}

func newScheduler(s pki.Scheduler, config *tls.Config, d *directory) *scheduler {
	made := &scheduler{
		name: s.Name, group: s.Group, since: s.Since, overSSH: s.OverSSH, directory: d, first: s,
		transport: &http.Transport{
			DialContext:         (&net.Dialer{Timeout: deadAfter}).DialContext,
			TLSClientConfig:     config,
			TLSHandshakeTimeout: deadAfter,
			ForceAttemptHTTP2:   true,
			DisableCompression:  true,
			// Without this, a burst of first calls would dial once each. HTTP/2 still
			// adds a connection whenever the others are out of streams.
			MaxConnsPerHost: 1,
			HTTP2:           &http.HTTP2Config{SendPingTimeout: time.Second, PingTimeout: deadAfter},
		},
	}
	made.moveTo(s)
	return made
}

func (s *scheduler) close() { s.transport.CloseIdleConnections() }

// replica builds its stub on first use, since a command calls only one or two.
func (s *scheduler) replica(i int) api {
	at := s.at.Load()
	if stub := at.stubs[i].Load(); stub != nil {
		return *stub
	}
	transport := connecthttp.NewTransport(&http.Client{Transport: s.transport}, "https://"+at.addresses[i],
		connecthttp.WithCompressors(), connecthttp.WithReadMaxBytes(endpoint.MaxAnswerBytes))
	stub := tuttiv1connect.NewSchedulerClient(connect.NewClient(transport))
	at.stubs[i].Store(&stub)
	return stub
}

// direct returns a context for a call that a follower must not forward.
func direct(ctx context.Context) (context.Context, *connect.CallInfo) {
	ctx, info := connect.NewClientContext(ctx)
	info.RequestHeader().Set(endpoint.ForwardHeader, endpoint.ForwardNo)
	return ctx, info
}

// untilSucceeded returns a context that ends once a replica other than the given one
// proves that it leads. They are first asked after wait. The function ends the watch,
// and returns that replica, counting from 1, or 0.
func (s *scheduler) untilSucceeded(ctx context.Context, replica int, wait time.Duration) (context.Context, func() int) {
	ctx, abandon := context.WithCancel(ctx)
	var successor atomic.Int32
	watch := time.AfterFunc(wait, func() {
		for other := range s.addresses() {
			if other != replica {
				context.AfterFunc(ctx, s.lookouts[other].watch(func() bool { return s.leads(other) }, func() {
					successor.Store(int32(other) + 1)
					abandon()
				}))
			}
		}
	})
	return ctx, func() int {
		watch.Stop()
		abandon()
		return int(successor.Load())
	}
}

// try sends one request to one replica. A paused or cut-off leader says nothing,
// so the try is abandoned as soon as another replica proves that it leads.
func (s *scheduler) try(ctx context.Context, replica int, wait time.Duration, forward bool, send func(context.Context, api) error) verdict {
	ctx, successor := s.untilSucceeded(ctx, replica, wait)
	var connected atomic.Bool
	trace := &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) {
		s.directory.revoked.vet(got.Conn)
		connected.Store(true)
	}}
	dialing, hangUp := context.WithCancel(ctx)
	defer hangUp()
	callCtx, info := direct(httptrace.WithClientTrace(dialing, trace))
	info.RequestHeader().Set(endpoint.SchedulerHeader, s.name)
	if forward {
		info.RequestHeader().Delete(endpoint.ForwardHeader)
	}
	began := time.Now()
	if len(s.addresses()) > 1 && !s.detour.missed(replica) {
		// Another replica may pass the call on. The dial goes on, and the next try of this one waits for it.
		defer time.AfterFunc(detourAfter, func() {
			if !connected.Load() {
				hangUp()
			}
		}).Stop()
	}
	v := judge(send(callCtx, s.replica(replica)), info)
	if connected.Load() || ctx.Err() == nil {
		s.detour.note(replica, began, v.answered || v.heard)
	}
	s.directory.hear(ctx, s, replica, info.ResponseHeader())
	v.harmless = v.harmless || !connected.Load()
	if n := successor(); n > 0 {
		v.leader, v.proven = n, true
	}
	return v
}

// leads asks a replica whether it does.
func (s *scheduler) leads(replica int) bool {
	ctx, cancel := context.WithTimeout(context.Background(), deadAfter)
	defer cancel()
	ctx, _ = direct(ctx)
	if _, err := s.replica(replica).Status(ctx, &tuttiv1.StatusRequest{}); err != nil {
		return false
	}
	s.leader.Store(int32(replica))
	return true
}
