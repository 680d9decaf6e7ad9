package gateway_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/api/tuttiv1/tuttiv1connect"
	"tutti/internal/contract/core"
	"tutti/internal/contract/endpoint"
	"tutti/internal/contract/pki"
	"tutti/internal/contract/site"
	"tutti/internal/server/gateway"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

var (
	quiet      = slog.New(slog.DiscardHandler)
	harrowgate = must(site.Parse("site.toml", []byte(site.HarrowgateTOML+"[policy.users]\nslow = { max_rate = 2 }")))
)

// A group is the two gateways of a parent, whose replica 1 leads.
type group struct {
	t         *testing.T
	authority *pki.Authority
	replicas  []*pki.Credential
	gateways  []*gateway.Gateway
}

// newGroup has the leader's loop call serve. The follower names the leader.
func newGroup(t *testing.T, serve func(*core.Call)) *group {
	servers := []*httptest.Server{httptest.NewUnstartedServer(nil), httptest.NewUnstartedServer(nil)}
	g := &group{t: t, authority: must(pki.NewAuthority(pki.Directory{Schedulers: []pki.Scheduler{
		{Addresses: []string{servers[0].Listener.Addr().String(), servers[1].Listener.Addr().String()}},
		{Group: 1, Addresses: []string{"127.0.0.1:1"}},
	}}))}
	follow := func(call *core.Call) { call.Done(nil, &core.NotLeaderError{Leader: 1, Unseen: true}) }
	for i, serve := range []func(*core.Call){serve, follow} {
		credential, wake := g.process(core.Addr{Replica: i + 1}), make(chan struct{}, 1)
		api := gateway.New(credential, harrowgate, quiet, func() {
			select {
			case wake <- struct{}{}:
			default:
			}
		})
		api.SetState(1, true)
		g.replicas, g.gateways = append(g.replicas, credential), append(g.gateways, api)
		go loop(t.Context(), api, wake, serve)
		servers[i].Config.Handler, servers[i].TLS, servers[i].EnableHTTP2 = api, credential.ServerTLS(), true
		servers[i].StartTLS()
		t.Cleanup(servers[i].Close)
	}
	return g
}

func loop(ctx context.Context, api *gateway.Gateway, wake <-chan struct{}, serve func(*core.Call)) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-wake:
		}
		for _, call := range api.Take(nil) {
			serve(call)
		}
	}
}

func (g *group) process(addr core.Addr) *pki.Credential {
	return must(pki.Parse(must(g.authority.IssueProcess(addr))))
}

func (g *group) user(name string, admin bool) *pki.Credential {
	return must(pki.Parse(must(g.authority.IssueUser(name, admin, time.Hour))))
}

func (g *group) http(c *pki.Credential, replica int) (*http.Client, string) {
	transport := &http.Transport{TLSClientConfig: c.ClientTLS(0), ForceAttemptHTTP2: true, MaxConnsPerHost: 1}
	g.t.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport}, "https://" + c.Address(core.Addr{Replica: replica})
}

func (g *group) client(c *pki.Credential, replica int) tuttiv1connect.SchedulerClient {
	return tuttiv1connect.NewSchedulerClient(connect.NewClient(connecthttp.NewTransport(g.http(c, replica))))
}

func reply(call *core.Call, response proto.Message) {
	call.Done(func() proto.Message { return response }, nil)
}

func tellCaller(call *core.Call) {
	reply(call, &tuttiv1.StatusResponse{Name: fmt.Sprint(call.User, " ", call.Admin)})
}

// claimingRoot returns a context with the headers by which a replica vouches for an admin.
func claimingRoot(t *testing.T) context.Context {
	ctx, info := connect.NewClientContext(t.Context())
	info.RequestHeader().Set("Tutti-User", "root")
	info.RequestHeader().Set("Tutti-Admin", "true")
	return ctx
}

func TestCallerComesFromTheCertificate(t *testing.T) {
	g := newGroup(t, tellCaller)
	for replica := 1; replica <= 2; replica++ {
		for want, c := range map[string]*pki.Credential{"zoë+% false": g.user("zoë+%", false), "ops true": g.user("ops", true)} {
			got, err := g.client(c, replica).Status(claimingRoot(t), &tuttiv1.StatusRequest{})
			if got.GetName() != want {
				t.Errorf("replica %d took %q for %q, %v", replica, want, got.GetName(), err)
			}
		}
	}
}

func TestOtherProcessesCannotCall(t *testing.T) {
	g := newGroup(t, tellCaller)
	for _, addr := range []core.Addr{{Peer: core.Peer{Agent: 1}}, {Peer: core.Peer{Group: 1}, Replica: 1}} {
		_, err := g.client(g.process(addr), 1).Status(claimingRoot(t), &tuttiv1.StatusRequest{})
		if connect.CodeOf(err) != connect.CodePermissionDenied {
			t.Errorf("%+v got %v", addr, err)
		}
	}
}

func TestOnlyAdminsProfile(t *testing.T) {
	g := newGroup(t, tellCaller)
	for admin, want := range map[bool]int{true: http.StatusOK, false: http.StatusForbidden} {
		client, url := g.http(g.user("a", admin), 2)
		response, err := client.Get(url + "/debug/pprof/goroutine")
		if err != nil {
			t.Fatal(err)
		}
		response.Body.Close()
		if response.StatusCode != want {
			t.Errorf("admin %v got %s", admin, response.Status)
		}
	}
}

func TestFollowerNamesTheLeaderWhenAsked(t *testing.T) {
	g := newGroup(t, tellCaller)
	alice := g.user("alice", false)
	ctx, info := connect.NewClientContext(t.Context())
	info.RequestHeader().Set(endpoint.ForwardHeader, endpoint.ForwardNo)
	_, err := g.client(alice, 2).SubmitBatch(ctx, &tuttiv1.SubmitBatchRequest{Specs: make([]*tuttiv1.JobSpec, 500)})
	header := info.ResponseHeader()
	if connect.CodeOf(err) != connect.CodeUnavailable || header.Get(endpoint.LeaderHeader) != "1" ||
		header.Get(endpoint.UnseenHeader) != "yes" ||
		header.Get(endpoint.LeaderAddressHeader) != alice.Schedulers[0].Addresses[0] {
		t.Errorf("got %v, with %v", err, header)
	}
}

func TestBatchThatWasPartlySeenIsNotCalledHarmless(t *testing.T) {
	calls := 0
	g := newGroup(t, func(call *core.Call) {
		if calls++; calls == 2 {
			reply(call, &tuttiv1.SubmitResponse{})
		} else {
			call.Done(nil, &core.NotLeaderError{Unseen: true})
		}
	})
	ctx, info := connect.NewClientContext(t.Context())
	_, err := g.client(g.user("alice", false), 1).SubmitBatch(ctx, &tuttiv1.SubmitBatchRequest{Specs: make([]*tuttiv1.JobSpec, 3)})
	if connect.CodeOf(err) != connect.CodeUnavailable || info.ResponseHeader().Get(endpoint.UnseenHeader) != "" {
		t.Errorf("got %v, with %v", err, info.ResponseHeader())
	}
}

func TestBatchIsServedInOrder(t *testing.T) {
	var served uint64
	g := newGroup(t, func(call *core.Call) {
		served++
		if spec := call.Request.(*tuttiv1.SubmitRequest).Spec; spec.Priority%7 == 0 {
			call.Done(nil, connect.NewError(connect.CodeInvalidArgument, "unlucky"))
		} else {
			reply(call, &tuttiv1.SubmitResponse{Job: &tuttiv1.Summary{Id: served}})
		}
	})
	request := &tuttiv1.SubmitBatchRequest{}
	for i := range endpoint.MaxBatch {
		request.Specs = append(request.Specs, &tuttiv1.JobSpec{Priority: int32(i), User: fmt.Sprint("u", i%5)})
	}
	results := must(g.client(g.user("root", true), 1).SubmitBatch(t.Context(), request)).Results
	if len(results) != endpoint.MaxBatch {
		t.Fatalf("got %d results", len(results))
	}
	for i, got := range results {
		want := &tuttiv1.SubmitBatchResponse_Result{Job: &tuttiv1.Summary{Id: uint64(i + 1)}}
		if i%7 == 0 {
			want = &tuttiv1.SubmitBatchResponse_Result{Code: "invalid_argument", Error: "unlucky"}
		}
		if !proto.Equal(got, want) {
			t.Fatalf("result %d is %v", i, got)
		}
	}
}

func TestRequestsPastALimitAreRefusedForGood(t *testing.T) {
	g := newGroup(t, func(*core.Call) { t.Error("a call reached the replica") })
	client := g.client(g.user("alice", false), 1)
	for limit, specs := range map[string][]*tuttiv1.JobSpec{
		"16 MiB": {{Name: strings.Repeat("x", endpoint.MaxRequestBytes)}},
		"10000":  make([]*tuttiv1.JobSpec, endpoint.MaxBatch+1),
		"200000": {{Pieces: make([]*tuttiv1.Piece, endpoint.MaxMessages)}},
	} {
		ctx, info := connect.NewClientContext(t.Context())
		_, err := client.SubmitBatch(ctx, &tuttiv1.SubmitBatchRequest{Specs: specs})
		refusal, ok := errors.AsType[*connect.Error](err)
		if !ok || !strings.Contains(refusal.Message(), limit) || info.ResponseHeader().Get(endpoint.RetryHeader) != "" {
			t.Errorf("past %s, got %v", limit, err)
		}
	}
}

func TestJSONAsPeopleTypeIt(t *testing.T) {
	g := newGroup(t, func(call *core.Call) {
		reply(call, &tuttiv1.SubmitResponse{Job: &tuttiv1.Summary{Name: "got " + call.Request.(*tuttiv1.SubmitRequest).GetSpec().GetKey()}})
	})
	client, url := g.http(g.user("alice", false), 2)
	for _, c := range [][2]string{
		{"", `"got "`},
		{"\ufeff{\"spec\": {\"key\": \"k\"}}\r\n", `"got k"`},
		{`{"spec":{"key":"k","name":"\"` + strings.Repeat("{", 2*endpoint.MaxMessages) + `"}}`, `"got k"`},
		{`{"spec":{"priorty":1}}`, `unknown field \"priorty\"`},
		{`{"spec":{"pieces":[` + strings.Repeat("{},", endpoint.MaxMessages) + `{}]}}`, "the limit is 200000"},
	} {
		response, err := client.Post(url+tuttiv1connect.SchedulerSubmitProcedure, "application/json", strings.NewReader(c[0]))
		if err != nil {
			t.Fatal(err)
		}
		if got := string(must(io.ReadAll(response.Body))); !strings.Contains(got, c[1]) {
			t.Errorf("%.40q got %s", c[0], got)
		}
		response.Body.Close()
	}
}

func TestCredentialExpiresOnAnOpenConnection(t *testing.T) {
	request := httptest.NewRequest(http.MethodGet, "https://replica"+endpoint.ReadyPath, nil)
	g := newGroup(t, tellCaller)
	expired := must(pki.Parse(must(g.authority.IssueUser("alice", false, -time.Second)))).ClientTLS(0).Certificates[0].Leaf
	request.TLS.PeerCertificates = append(request.TLS.PeerCertificates, expired)
	request.TLS.VerifiedChains = append(request.TLS.VerifiedChains, request.TLS.PeerCertificates)
	response := httptest.NewRecorder()
	gateway.New(g.process(core.Addr{Replica: 1}), harrowgate, quiet, func() {}).ServeHTTP(response, request)
	if response.Code != http.StatusUnauthorized {
		t.Errorf("got %d %s", response.Code, response.Body)
	}
}

// TestListingStormIsShed leaves one user's first listing unanswered while the
// same user asks for hundreds more.
func TestListingStormIsShed(t *testing.T) {
	t.Run("the whole queue", func(t *testing.T) { listingStorm(t, "") })
	t.Run("a user with many jobs", func(t *testing.T) { listingStorm(t, "storm") })
}

func listingStorm(t *testing.T, owner string) {
	stuck := make(chan *core.Call, 1000)
	g := newGroup(t, func(call *core.Call) {
		if _, ok := call.Request.(*tuttiv1.ListRequest); !ok {
			tellCaller(call)
		} else if call.User == "storm" {
			stuck <- call
		} else {
			reply(call, &tuttiv1.ListResponse{Jobs: make([]*tuttiv1.Summary, 5000)})
		}
	})
	storm, calm := g.client(g.user("storm", false), 1), g.client(g.user("calm", false), 1)
	must(calm.List(t.Context(), &tuttiv1.ListRequest{User: owner}))
	stormCtx, stop := context.WithCancel(t.Context())
	var wg sync.WaitGroup
	defer wg.Wait()
	defer stop()
	refusals := make(chan string, 400)
	for range cap(refusals) {
		wg.Go(func() {
			ctx, info := connect.NewClientContext(stormCtx)
			_, err := storm.List(ctx, &tuttiv1.ListRequest{User: owner})
			refusals <- fmt.Sprint(connect.CodeOf(err), " ", info.ResponseHeader().Get(endpoint.RetryHeader))
		})
	}
	if got := <-refusals; got != "resource_exhausted 1" {
		t.Errorf("the storm got %q", got)
	}
	if _, err := calm.List(t.Context(), &tuttiv1.ListRequest{}); err != nil {
		t.Errorf("another user's listing: %v", err)
	}
	if _, err := storm.Status(t.Context(), &tuttiv1.StatusRequest{}); err != nil {
		t.Errorf("the same user's status: %v", err)
	}
	if len(stuck) != 1 {
		t.Errorf("%d of one user's listings ran at once", len(stuck))
	}
}

// TestListingsThatPiledUpAreServedTogether has a new leader meet a dozen listings of a short
// queue. It answers the first alone, and the others only once several are running.
func TestListingsThatPiledUpAreServedTogether(t *testing.T) {
	const pile, together = 13, 4
	calls := make(chan *core.Call, pile)
	g := newGroup(t, func(call *core.Call) { calls <- call })
	user, failures := g.client(g.user("ann", false), 1), make(chan error, pile)
	for range pile {
		go func() {
			_, err := user.List(t.Context(), &tuttiv1.ListRequest{})
			failures <- err
		}()
	}
	reply(<-calls, &tuttiv1.ListResponse{})
	var running []*core.Call
	for answered := 0; answered < pile; {
		select {
		case call := <-calls:
			if running = append(running, call); len(running) == together {
				for _, call := range running {
					reply(call, &tuttiv1.ListResponse{})
				}
				running = nil
			}
		case err := <-failures:
			if answered++; err != nil {
				t.Fatal(err)
			}
		case <-time.After(time.Minute):
			t.Fatalf("%d listings were answered, and only %d run", answered, len(running))
		}
	}
}

func TestARateLimitPutsOffOnlyItsUser(t *testing.T) {
	g := newGroup(t, tellCaller)
	slow, other := g.client(g.user("slow", true), 2), g.client(g.user("other", false), 2)
	for served := 0; ; served++ {
		ctx, info := connect.NewClientContext(t.Context())
		_, err := slow.Status(ctx, &tuttiv1.StatusRequest{})
		if err == nil {
			continue
		}
		if served < 2 || !strings.Contains(err.Error(), "limit of 2 requests a second") || info.ResponseHeader().Get(endpoint.RetryHeader) == "" {
			t.Fatalf("after %d requests: %v", served, err)
		}
		break
	}
	if _, err := other.Status(t.Context(), &tuttiv1.StatusRequest{}); err != nil {
		t.Error(err)
	}
}

func TestCallsThatWaitedForAnElectionCountAgainstTheRate(t *testing.T) {
	const calls, rate = 40, 2
	g := newGroup(t, tellCaller)
	g.gateways[0].SetState(0, true)
	slow := g.client(g.user("slow", true), 1)
	var served atomic.Int32
	var all sync.WaitGroup
	for range calls {
		all.Go(func() {
			if _, err := slow.Status(t.Context(), &tuttiv1.StatusRequest{}); err == nil {
				served.Add(1)
			}
		})
	}
	time.Sleep(200 * time.Millisecond)
	elected := time.Now()
	g.gateways[0].SetState(1, true)
	all.Wait()
	if most := rate * (1 + time.Since(elected).Seconds()); served.Load() == 0 || float64(served.Load()) > most {
		t.Errorf("%d calls were served, and the limit allows %.1f", served.Load(), most)
	}
}

func TestTheLeaderRefusesWhatAFollowerHasNotHeardIsRevoked(t *testing.T) {
	g := newGroup(t, func(call *core.Call) { call.Done(func() proto.Message { return &tuttiv1.StatusResponse{} }, nil) })
	old := g.user("alice", false)
	if err := g.authority.Revoke(old.Identity); err != nil {
		t.Fatal(err)
	}
	must(g.replicas[0].Revoked.Merge(g.authority.Revoked.All()))
	if _, err := g.client(old, 2).Status(t.Context(), &tuttiv1.StatusRequest{}); connect.CodeOf(err) != connect.CodeUnauthenticated {
		t.Errorf("the old credential got %v", err)
	}
	if _, err := g.client(g.user("alice", false), 2).Status(t.Context(), &tuttiv1.StatusRequest{}); err != nil {
		t.Errorf("a new credential got %v", err)
	}
}
