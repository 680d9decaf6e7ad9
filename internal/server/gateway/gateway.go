// Package gateway serves the API of one replica. It authenticates requests, admits
// them fairly, and hands them to the replica's loop as calls. Decoding, building
// and encoding all happen on the requests' own goroutines, of which only a few at a time do much of that.
package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httputil"
	"net/http/pprof"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	"tutti/api/tuttiv1/tuttiv1connect"
	"tutti/internal/contract/endpoint"
	"tutti/internal/contract/pki"
	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
	"tutti/internal/server/admit"
)

const (
	// memoryBudget bounds the requests in progress, each of which counts for its
	// body and for requestOverhead.
	memoryBudget    = 512 << 20
	requestOverhead = 24 << 10
)

// A Gateway is an HTTP handler for connections that were made with the
// ServerTLS of its credential.
type Gateway struct {
	credential *pki.Credential
	site       *site.Site
	log        *slog.Logger
	lanes      lanes
	rates      admit.Rates
	metrics    metrics
	// monitored holds the paths that a monitor may ask for.
	monitored map[string]bool
	// budget is for requests.
	budget, answers *admit.Budget
	// workers do whatever a call can make long, outside the loop: decoding, reading the archive, building and encoding.
	workers *admit.Pool
	// longListings has a key for each user whose last listing had over longListing jobs.
	longListings sync.Map
	mux          *http.ServeMux
	errors       *connecthttp.ErrorWriter
	// forwarders[i] leads to replica i+1.
	forwarders []*httputil.ReverseProxy
	// placed is nil unless FollowPlacements has been called.
	placed     func(group int) *wire.Placement
	seek       Seeker
	feed       feed
	leader     atomic.Int32
	recovered  atomic.Bool
	uninformed atomic.Bool
}

// New returns the gateway of the replica whose credential is given. It calls
// wake, which must not block, whenever Take may have calls to give.
func New(credential *pki.Credential, s *site.Site, log *slog.Logger, wake func()) *Gateway {
	g := &Gateway{
		credential: credential,
		site:       s,
		log:        log,
		metrics:    newMetrics(),
		monitored:  map[string]bool{},
		lanes:      newLanes(wake),
		budget:     admit.NewBudget(memoryBudget),
		answers:    admit.NewBudget(answerBudget),
		workers:    admit.NewPool(runtime.GOMAXPROCS(0) / 2),
		mux:        http.NewServeMux(),
		errors:     connecthttp.NewErrorWriter(),
	}
	g.forwarders = g.newForwarders()
	server := connect.NewServer(g.countAnswers)
	tuttiv1connect.RegisterSchedulerHandler(server, service{g})
	connecthttp.Mount(g.mux, server,
		connecthttp.WithCodecs(newCodecs(g.workers)...), connecthttp.WithCompressors(), connecthttp.WithReadMaxBytes(endpoint.MaxRequestBytes))
	g.Monitor(endpoint.ReadyPath, http.HandlerFunc(g.serveReady))
	g.mux.HandleFunc("GET "+endpoint.DirectoryPath, g.serveDirectory)
	g.mux.HandleFunc("GET "+endpoint.RevokedReplicasPath, g.serveRevokedReplicas)
	g.mux.Handle("/debug/pprof/", g.OnceInformed(g.forAdmins(pprof.Index)))
	g.mux.Handle("/debug/pprof/profile", g.OnceInformed(g.forAdmins(pprof.Profile)))
	g.mux.Handle("/debug/pprof/trace", g.OnceInformed(g.forAdmins(pprof.Trace)))
	return g
}

// SetState tells the gateway which replica is thought to lead, or 0, and whether
// its own has caught up.
func (g *Gateway) SetState(leader int, recovered bool) {
	g.leader.Store(int32(leader))
	g.recovered.Store(recovered)
}

// SetInformed says whether the replica has had any word of which credentials are revoked.
func (g *Gateway) SetInformed(informed bool) { g.uninformed.Store(!informed) }

// OnceInformed refuses a handler's requests until then, since any caller may be revoked.
func (g *Gateway) OnceInformed(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if g.uninformed.Load() {
			g.refuse(w, r, connect.NewError(connect.CodeUnavailable, "this replica is new, and has yet to hear which credentials are revoked"))
		} else {
			handler.ServeHTTP(w, r)
		}
	})
}

func (g *Gateway) serveReady(w http.ResponseWriter, _ *http.Request) {
	if g.recovered.Load() {
		fmt.Fprintln(w, "ready")
	} else {
		http.Error(w, "not caught up with the other replicas", http.StatusServiceUnavailable)
	}
}

// A visit is the state of one request.
type visit struct {
	caller pki.Identity
	// over ends once the response has been written, or will never be.
	over context.Context
	// refusal authenticates the caller again, whose credential may be revoked or expire while a stream lasts.
	refusal func() error
	// changed is set once the request may have changed something.
	changed atomic.Bool
	// prepaid is what its answer already counts for, and sending is the size of that.
	prepaid int64
	sending int
}

type visitKey struct{}

func visitOf(ctx context.Context) *visit { return ctx.Value(visitKey{}).(*visit) }

// ServeHTTP refuses what it can before it reads a request's body.
func (g *Gateway) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w = impatientWriter{w, readerPatience}
	caller, forwarded, err := g.authenticate(r)
	if err != nil {
		g.refuse(w, r, err)
		return
	}
	if caller.Monitor && !g.monitored[r.URL.Path] {
		g.refuse(w, r, connect.NewError(connect.CodePermissionDenied, "a monitor's credential can only read health and metrics"))
		return
	}
	size := r.ContentLength
	if size > endpoint.MaxRequestBytes {
		g.refuse(w, r, connect.Errorf(connect.CodeResourceExhausted,
			"the request has %d bytes, and the limit is %d MiB", size, endpoint.MaxRequestBytes>>20))
		return
	} else if size < 0 {
		size = endpoint.MaxRequestBytes
	}
	if !g.budget.Claim(caller.User, size+requestOverhead) {
		g.putOff(w, r, byOverload, overloaded(caller.User))
		return
	}
	defer g.budget.Return(caller.User, size+requestOverhead)

	over, end := context.WithCancel(context.Background())
	defer end()
	v := &visit{caller: caller, over: over}
	r = r.WithContext(context.WithValue(r.Context(), visitKey{}, v))
	v.refusal = func() error {
		_, _, err := g.authenticate(r)
		return err
	}
	if forwarded || !g.forward(w, r) {
		g.serveHere(w, r, caller)
	}
}

// serveHere serves a request that is not passed on. Only a leader counts calls.
func (g *Gateway) serveHere(w http.ResponseWriter, r *http.Request, caller pki.Identity) {
	if latency := g.metrics.byPath[r.URL.Path]; latency != nil && int(g.leader.Load()) == g.credential.Addr.Replica {
		if limit := g.site.Policy.MaxRate(caller.User, caller.Admin); limit > 0 && !g.rates.Allow(caller.User, limit) {
			g.putOff(w, r, byRate, tooFast(caller.User, limit))
			return
		}
		if !isStream(r) {
			defer func(began time.Time) { latency.Observe(time.Since(began).Seconds()) }(time.Now())
		}
	}
	w.Header().Set(endpoint.ClustersHeader, strconv.Itoa(len(g.credential.Schedulers)-1))
	if restore := g.credential.Restore; restore != 0 {
		w.Header().Set(endpoint.RestoreHeader, strconv.FormatUint(restore, 10))
	}
	if placement := g.scheduler(g.credential.Addr.Group).Placement; placement != 0 {
		w.Header().Set(endpoint.PlacementHeader, strconv.FormatUint(uint64(placement), 10))
	}
	if digest := g.credential.Revoked.ReplicaDigest(); digest != "" {
		w.Header().Set(endpoint.RevokedHeader, digest)
	}
	if meant, own := r.Header.Get(endpoint.SchedulerHeader), g.site.GroupName(g.credential.Addr.Group); meant != "" && meant != own {
		g.refuse(w, r, connect.Errorf(connect.CodeInvalidArgument, "this is the address of %s, and not of %.80q", own, meant))
		return
	}
	g.mux.ServeHTTP(w, r)
}

// authenticate returns the user behind a request, and whether another replica of
// this group forwarded it, or it must not be forwarded. Any other replica may only seek.
func (g *Gateway) authenticate(r *http.Request) (caller pki.Identity, forwarded bool, err error) {
	caller, err = g.credential.Revoked.Caller(r.TLS)
	if err == nil && isSeeker(r, caller) {
		return asSeeker(r, caller), true, nil
	}
	forwarded = err == nil && !caller.IsUser() && caller.Addr.Peer == g.credential.Addr.Peer
	if forwarded {
		// A follower that forwards a call may not have heard what this replica has.
		caller = forwardedCaller(r.Header)
		err = cmp.Or(g.credential.Revoked.Check(caller), forwardedExpiry(r.Header))
	}
	switch {
	case errors.Is(err, pki.ErrRevoked), errors.Is(err, pki.ErrExpired):
		return caller, false, connect.NewError(connect.CodeUnauthenticated, err.Error())
	case !caller.IsUser():
		return caller, false, connect.NewError(connect.CodePermissionDenied, "the API takes only a user's credential")
	}
	return caller, forwarded, nil
}

func (g *Gateway) refuse(w http.ResponseWriter, r *http.Request, err error) {
	g.metrics.countFailure(err)
	_ = g.errors.Write(w, r, err) // It fails only if the client has gone.
}

// putOff is refuse for a request that may succeed later.
func (g *Gateway) putOff(w http.ResponseWriter, r *http.Request, reason string, err error) {
	g.metrics.refusals.WithLabelValues(reason).Inc()
	w.Header().Set(endpoint.RetryHeader, retryAfter)
	_ = g.errors.Write(w, r, err)
}
