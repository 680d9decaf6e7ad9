package client_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/contract/core"
	"tutti/internal/contract/endpoint"
	"tutti/internal/contract/pki"
	"tutti/internal/lab/apitest"
)

func open(t *testing.T, credential string) *client.Client {
	t.Helper()
	c, err := client.Open(credential)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

// bounded returns a context that ends only if the test is stuck.
func bounded(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	return ctx
}

func start(t *testing.T, answer func(apitest.Call) (proto.Message, error)) (context.Context, *client.Client) {
	t.Helper()
	return bounded(t), open(t, apitest.Start(t, answer).Credential)
}

func on(clusters ...string) *tuttiv1.JobSpec {
	spec := &tuttiv1.JobSpec{Limit: 1}
	for _, cluster := range clusters {
		spec.Pieces = append(spec.Pieces, &tuttiv1.Piece{Cluster: cluster, Nodes: 1})
	}
	return spec
}

func follow(call apitest.Call, leader int) (proto.Message, error) {
	call.Header.Set(endpoint.LeaderHeader, strconv.Itoa(leader))
	return nil, connect.NewError(connect.CodeUnavailable, "not the leader")
}

func accept(call apitest.Call) (proto.Message, error) {
	if _, probe := call.Request.(*tuttiv1.StatusRequest); probe {
		return &tuttiv1.StatusResponse{}, nil
	}
	return &tuttiv1.SubmitResponse{Job: &tuttiv1.Summary{Id: core.JobID(call.Group, 1)}}, nil
}

func submission(call apitest.Call) *tuttiv1.JobSpec {
	request, _ := call.Request.(*tuttiv1.SubmitRequest)
	return request.GetSpec()
}

func TestRoutesAndRemembersTheLeader(t *testing.T) {
	var misses atomic.Int32
	ctx, c := start(t, func(call apitest.Call) (proto.Message, error) {
		if call.Replica == 3 {
			return accept(call)
		}
		if submission(call) != nil {
			misses.Add(1)
		}
		return follow(call, 3)
	})
	for range 3 {
		for want, spec := range map[uint64]*tuttiv1.JobSpec{1000: on("basalt", "basalt"), 1001: on("basalt"), 1002: on("corvid")} {
			if job, err := c.Submit(ctx, spec); err != nil || job.Id != want || spec.Key != "" {
				t.Errorf("%v gave %v, %v; want id %d", spec, job, err, want)
			}
		}
	}
	if misses.Load() > 3 {
		t.Errorf("%d submissions went to followers, want at most one for each scheduler", misses.Load())
	}
}

func TestRetriesKeepTheirKey(t *testing.T) {
	keys := make(chan string, 100)
	ctx, c := start(t, func(call apitest.Call) (proto.Message, error) {
		if submission(call) == nil {
			return follow(call, 0)
		}
		if keys <- submission(call).Key; len(keys) < 5 {
			return nil, connect.NewError(connect.CodeUnavailable, "lost the lead")
		}
		return accept(call)
	})
	if _, err := c.Submit(ctx, on("basalt")); err != nil {
		t.Fatal(err)
	}
	for first := <-keys; len(keys) > 0; {
		if key := <-keys; key != first || key == "" {
			t.Errorf("the key changed from %q to %q", first, key)
		}
	}
}

func TestRetriedChangesKeepAKeyOfTheirOwn(t *testing.T) {
	keys := make(chan string, 100)
	ctx, c := start(t, func(call apitest.Call) (proto.Message, error) {
		change, ok := call.Request.(interface{ GetKey() string })
		if !ok {
			return follow(call, 0)
		}
		if keys <- change.GetKey(); len(keys)%2 == 1 {
			return nil, connect.NewError(connect.CodeUnavailable, "lost the lead")
		}
		return nil, connect.NewError(connect.CodeNotFound, "enough")
	})
	update := &tuttiv1.UpdateRequest{Id: 1001}
	_, first := c.Update(ctx, update)
	_, second := c.Update(ctx, update)
	_, third := c.Maintain(ctx, "basalt", &tuttiv1.MaintainRequest{})
	seen := map[string]bool{"": true}
	for _, err := range []error{first, second, third, c.Drain(ctx, "basalt", &tuttiv1.DrainRequest{})} {
		if !errors.Is(err, client.ErrRefused) {
			t.Fatal(err)
		}
		key, retried := <-keys, <-keys
		if seen[key] || retried != key {
			t.Errorf("the key %q was retried as %q, after %v", key, retried, seen)
		}
		seen[key] = true
	}
}

func TestThousandsOfCallsLeaveASilentLeader(t *testing.T) {
	const calls = 2000
	var stalled atomic.Int32
	ctx, c := start(t, func(call apitest.Call) (proto.Message, error) {
		switch {
		case call.Replica == 1:
			stalled.Add(1)
			<-call.Done()
			return nil, call.Err()
		case call.Replica == 3 && stalled.Load() >= calls:
			return accept(call)
		}
		return follow(call, 1)
	})
	var all sync.WaitGroup
	for range calls {
		all.Go(func() {
			if _, err := c.Submit(ctx, on("basalt")); err != nil {
				t.Error(err)
			}
		})
	}
	all.Wait()
}

// Every try fails at once here, and none is sent to the new leader.
func TestACallThatIsPassedAroundLooksForTheLeader(t *testing.T) {
	ctx, c := start(t, func(call apitest.Call) (proto.Message, error) {
		switch call.Replica {
		case 1:
			return follow(call, 0)
		case 2:
			return follow(call, 1)
		}
		return accept(call)
	})
	if _, err := c.Submit(ctx, on("basalt")); err != nil {
		t.Error(err)
	}
}

// A leader that answers Status, but not the call, is no news, and must not cut the pauses short.
func TestALeaderThatCannotAnswerIsNotHounded(t *testing.T) {
	const rounds, leastPause = 10, 50 * time.Millisecond
	var tries atomic.Int32
	ctx, c := start(t, func(call apitest.Call) (proto.Message, error) {
		if call.Replica != 2 {
			return follow(call, 2)
		}
		if submission(call) != nil && tries.Add(1) < 2*rounds {
			return nil, connect.NewError(connect.CodeUnavailable, "a cluster is out of reach")
		}
		return accept(call)
	})
	began := time.Now()
	if _, err := c.Submit(ctx, on("basalt")); err != nil || time.Since(began) < rounds*leastPause {
		t.Errorf("%d tries took %s: %v", tries.Load(), time.Since(began), err)
	}
}

func TestASlowLeaderIsAskedOnce(t *testing.T) {
	var submissions, probes atomic.Int32
	probed := make(chan struct{})
	ctx, c := start(t, func(call apitest.Call) (proto.Message, error) {
		if submission(call) != nil {
			submissions.Add(1)
			<-probed
			return accept(call)
		}
		if probes.Add(1) == 6 {
			close(probed)
		}
		return follow(call, 1)
	})
	if _, err := c.Submit(ctx, on("basalt")); err != nil || submissions.Load() != 1 {
		t.Errorf("%d submissions, %v", submissions.Load(), err)
	}
}

func TestRefusalsAreFinal(t *testing.T) {
	ctx, c := start(t, func(apitest.Call) (proto.Message, error) {
		return nil, connect.NewError(connect.CodePermissionDenied, "no")
	})
	_, denied := c.Submit(ctx, on("basalt"))
	_, noGroup := c.Get(ctx, 1007)
	_, noCluster := c.List(ctx, client.Filter{Schedulers: []string{"baslat"}})
	_, garbled := c.Submit(ctx, &tuttiv1.JobSpec{Name: "\xff"})
	for want, err := range map[string]error{"no": denied, "no job 1007": noGroup, `mean "basalt"`: noCluster, "UTF-8": garbled} {
		if !errors.Is(err, client.ErrRefused) || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want a refusal with %q", err, want)
		}
	}
}

func TestALostAnswerIsUnknownOnlyForAChange(t *testing.T) {
	arrived := make(chan struct{})
	ctx, c := start(t, func(call apitest.Call) (proto.Message, error) {
		if _, probe := call.Request.(*tuttiv1.StatusRequest); !probe {
			arrived <- struct{}{}
		}
		<-call.Done()
		return nil, call.Err()
	})
	untilArrival := func() context.Context {
		ctx, cancel := context.WithCancel(ctx)
		go func() { <-arrived; cancel() }()
		return ctx
	}
	_, err := c.Submit(untilArrival(), on("basalt"))
	if failure, _ := errors.AsType[*client.Error](err); !errors.Is(err, client.ErrUnknown) || failure.Key == "" {
		t.Errorf("Submit gave %#v", err)
	}
	_, err = c.Signal(untilArrival(), &tuttiv1.SignalRequest{Id: 1001})
	if failure, _ := errors.AsType[*client.Error](err); !errors.Is(err, client.ErrUnknown) || failure.Key == "" {
		t.Errorf("Signal gave %#v", err)
	}
	if _, err := c.Get(untilArrival(), 1001); !errors.Is(err, client.ErrUnavailable) || !errors.Is(err, context.Canceled) {
		t.Errorf("Get gave %#v", err)
	}
}

func TestAClosedPortChangesNothing(t *testing.T) {
	site := apitest.Start(t, accept)
	for _, server := range site.Servers {
		server.Close()
	}
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if _, err := open(t, site.Credential).Submit(ctx, on("basalt")); !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("a submission that never left gave %v", err)
	}
}

func TestOverloadIsWaitedOut(t *testing.T) {
	var tries atomic.Int32
	ctx, c := start(t, func(call apitest.Call) (proto.Message, error) {
		if call.Replica != 1 {
			return follow(call, 1)
		}
		if tries.Add(1) < 3 {
			call.Header.Set(endpoint.RetryHeader, "0")
			return nil, connect.NewError(connect.CodeResourceExhausted, "busy")
		}
		return accept(call)
	})
	if _, err := c.Submit(ctx, on("basalt")); err != nil {
		t.Error(err)
	}
}

func TestAListingIsWholeOrNamesTheCluster(t *testing.T) {
	site := apitest.Start(t, func(call apitest.Call) (proto.Message, error) {
		return &tuttiv1.ListResponse{Jobs: []*tuttiv1.Summary{{Id: core.JobID(call.Group, 1)}}}, nil
	})
	for addr, server := range site.Servers {
		if addr.Replica == 1 {
			server.Close()
		}
	}
	c := open(t, site.Credential)
	if jobs, err := c.List(bounded(t), client.Filter{}); err != nil || len(jobs) != 3 {
		t.Fatalf("with a replica of each down, got %v, %v", jobs, err)
	}
	ctx, c := start(t, func(call apitest.Call) (proto.Message, error) {
		if call.Group == 2 {
			return nil, connect.NewError(connect.CodeUnavailable, "no quorum")
		}
		return &tuttiv1.ListResponse{Jobs: []*tuttiv1.Summary{{}}}, nil
	})
	ctx, cancel := context.WithTimeout(ctx, 300*time.Millisecond)
	defer cancel()
	// Only corvid can be to blame, however slow this machine is.
	if _, err := c.List(ctx, client.Filter{Schedulers: []string{"corvid"}}); err == nil || !strings.HasPrefix(err.Error(), "corvid is unavailable") {
		t.Errorf("got %v", err)
	}
	ctx, cancel = context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	if jobs, err := c.List(ctx, client.Filter{}); jobs != nil || !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("got a partial listing: %v, %v", jobs, err)
	}
}

func TestAListingMayBeLarge(t *testing.T) {
	listing := &tuttiv1.ListResponse{Jobs: slices.Repeat([]*tuttiv1.Summary{{Name: strings.Repeat("x", 200)}}, 100_000)}
	ctx, c := start(t, func(apitest.Call) (proto.Message, error) { return listing, nil })
	if jobs, err := c.List(ctx, client.Filter{Schedulers: []string{"basalt"}}); len(jobs) != len(listing.Jobs) {
		t.Errorf("got %d jobs, %v", len(jobs), err)
	}
}

func TestAFullDiskIsARefusalUnlessAnEarlierTryIsInDoubt(t *testing.T) {
	for unseen, want := range map[string]error{"yes": client.ErrRefused, "": client.ErrUnknown} {
		var redirected atomic.Bool
		ctx, c := start(t, func(call apitest.Call) (proto.Message, error) {
			if submission(call) != nil && redirected.Swap(true) {
				return nil, connect.NewError(connect.CodeResourceExhausted, "the disks are full")
			}
			call.Header.Set(endpoint.UnseenHeader, unseen)
			return follow(call, 2)
		})
		if _, err := c.Submit(ctx, on("basalt")); !errors.Is(err, want) || !strings.Contains(err.Error(), "disks are full") {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}

func TestAnotherSitesCredentialIsRefused(t *testing.T) {
	stranger, err := pki.NewAuthority(apitest.Start(t, accept).Directory)
	if err != nil {
		t.Fatal(err)
	}
	_, err = open(t, apitest.Issue(t, stranger)).Submit(bounded(t), on("basalt"))
	if !errors.Is(err, client.ErrRefused) || !strings.Contains(err.Error(), "credential is not valid") {
		t.Errorf("got %v", err)
	}
}

func TestBatchKeepsOrderAndRetriesOnlyWhatIsOpen(t *testing.T) {
	var mu sync.Mutex
	taken, putOff := map[int][]int{}, map[int]bool{}
	ctx, c := start(t, func(call apitest.Call) (proto.Message, error) {
		request, ok := call.Request.(*tuttiv1.SubmitBatchRequest)
		if !ok {
			return follow(call, 1)
		}
		mu.Lock()
		defer mu.Unlock()
		response := &tuttiv1.SubmitBatchResponse{}
		for _, spec := range request.Specs {
			n, _ := strconv.Atoi(spec.Name)
			result := &tuttiv1.SubmitBatchResponse_Result{}
			switch {
			case n == 7:
				result.Code, result.Error = "invalid_argument", "bad"
			case n >= 1990 && n < 2000 && !putOff[n]:
				putOff[n], result.Code = true, "unavailable"
			default:
				taken[call.Group], result.Job = append(taken[call.Group], n), &tuttiv1.Summary{Name: spec.Name}
			}
			response.Results = append(response.Results, result)
		}
		return response, nil
	})
	specs := make([]*tuttiv1.JobSpec, 4500)
	for i := range specs {
		specs[i] = on([]string{"basalt", "corvid"}[i%2])
		specs[i].Name = fmt.Sprint(i)
	}
	for i, result := range c.SubmitBatch(ctx, specs) {
		if i == 7 && !errors.Is(result.Err, client.ErrRefused) || i != 7 && (result.Err != nil || result.Job.Name != specs[i].Name) {
			t.Errorf("job %d gave %v", i, result)
		}
	}
	if !slices.IsSorted(taken[1]) || !slices.IsSorted(taken[2]) || len(taken[1])+len(taken[2]) != len(specs)-1 {
		t.Errorf("the clusters took %d and %d jobs, perhaps out of order", len(taken[1]), len(taken[2]))
	}
}

func TestAFullQuotaInABatchIsFinalUnlessAnEarlierTryIsInDoubt(t *testing.T) {
	for unseen, want := range map[string]error{"yes": client.ErrRefused, "": client.ErrUnknown} {
		var redirected atomic.Bool
		ctx, c := start(t, func(call apitest.Call) (proto.Message, error) {
			if _, batch := call.Request.(*tuttiv1.SubmitBatchRequest); batch && redirected.Swap(true) {
				return &tuttiv1.SubmitBatchResponse{Results: []*tuttiv1.SubmitBatchResponse_Result{{Code: "failed_precondition", Error: "limit"}}}, nil
			}
			call.Header.Set(endpoint.UnseenHeader, unseen)
			return follow(call, 2)
		})
		if err := c.SubmitBatch(ctx, []*tuttiv1.JobSpec{on("basalt")})[0].Err; !errors.Is(err, want) || ctx.Err() != nil {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}

func TestFullDisksRefuseABatchAsTheyDoOneJob(t *testing.T) {
	var tries atomic.Int32
	ctx, c := start(t, func(call apitest.Call) (proto.Message, error) {
		if _, batch := call.Request.(*tuttiv1.SubmitBatchRequest); !batch {
			return follow(call, 1)
		} else if tries.Add(1) > 3 {
			return nil, connect.NewError(connect.CodeInvalidArgument, "the client keeps trying")
		}
		return &tuttiv1.SubmitBatchResponse{Results: []*tuttiv1.SubmitBatchResponse_Result{{Code: "resource_exhausted", Error: "the disk is nearly full"}}}, nil
	})
	if err := c.SubmitBatch(ctx, []*tuttiv1.JobSpec{on("basalt")})[0].Err; !errors.Is(err, client.ErrRefused) || !strings.Contains(err.Error(), "disk") {
		t.Errorf("got %v", err)
	}
}
