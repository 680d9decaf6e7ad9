package client_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/contract/endpoint"
	"tutti/internal/lab/apitest"
)

func TestABatchDoesNotWaitForASilentSchedulerAtEachKey(t *testing.T) {
	var mu sync.Mutex
	waited := map[string]bool{}
	c, err := client.Open(apitest.Start(t, func(call apitest.Call) (proto.Message, error) {
		switch request := call.Request.(type) {
		case *tuttiv1.SubmitBatchRequest:
			response := &tuttiv1.SubmitBatchResponse{}
			for range request.Specs {
				response.Results = append(response.Results, &tuttiv1.SubmitBatchResponse_Result{Job: &tuttiv1.Summary{Id: 1001}})
			}
			return response, nil
		case *tuttiv1.SubmitRequest:
			if call.Group == 2 {
				mu.Lock()
				defer mu.Unlock()
				waited[request.Spec.Key] = true
				return nil, connect.NewError(connect.CodeUnavailable, "no leader")
			}
		}
		return nil, connect.NewError(connect.CodeNotFound, "none")
	}).Credential)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	specs := make([]*tuttiv1.JobSpec, 640)
	for i := range specs {
		specs[i] = &tuttiv1.JobSpec{Key: fmt.Sprint(i), Limit: 60, Pieces: []*tuttiv1.Piece{{Cluster: "basalt", Nodes: 1}}}
	}
	for _, result := range c.SubmitBatch(t.Context(), specs) {
		if result.Err != nil {
			t.Fatal(result.Err)
		}
	}
	mu.Lock()
	defer mu.Unlock()
	if len(waited) > len(specs)/2 {
		t.Errorf("%d keys of %d waited for it", len(waited), len(specs))
	}
}

// The rival pauses only for as long as it takes to look for a hundred keys.
func TestABatchGetsInDuringItsRivalsShortPauses(t *testing.T) {
	var mu sync.Mutex
	sought, turnedBack := map[string]bool{}, 0
	c, err := client.Open(apitest.Start(t, func(call apitest.Call) (proto.Message, error) {
		mu.Lock()
		defer mu.Unlock()
		switch request := call.Request.(type) {
		case *tuttiv1.SubmitBatchRequest:
			result := &tuttiv1.SubmitBatchResponse_Result{Job: &tuttiv1.Summary{Id: 1001}}
			if len(sought) > 100 && turnedBack < 2 {
				turnedBack++
				result = &tuttiv1.SubmitBatchResponse_Result{Stale: &tuttiv1.StaleTry{Refusals: 1}}
			}
			clear(sought)
			return &tuttiv1.SubmitBatchResponse{Results: slices.Repeat([]*tuttiv1.SubmitBatchResponse_Result{result}, len(request.Specs))}, nil
		case *tuttiv1.SubmitRequest:
			sought[request.Spec.Key] = true
		}
		return nil, connect.NewError(connect.CodeNotFound, "none")
	}).Credential)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	specs := make([]*tuttiv1.JobSpec, 200)
	for i := range specs {
		specs[i] = &tuttiv1.JobSpec{Key: fmt.Sprint(i), Limit: 60, Pieces: []*tuttiv1.Piece{{Cluster: "basalt", Nodes: 1}}}
	}
	for _, result := range c.SubmitBatch(t.Context(), specs) {
		if result.Job == nil {
			t.Fatal(result.Err)
		}
	}
	mu.Lock()
	defer mu.Unlock()
	if turnedBack != 1 {
		t.Errorf("it was turned back %d times", turnedBack)
	}
}

func TestNoKeySkipsASchedulerThatIsBackOrOnlyAsksForAPause(t *testing.T) {
	for name, code := range map[string]connect.Code{"back": connect.CodeUnavailable, "busy": connect.CodeResourceExhausted} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var answers atomic.Bool
			c, err := client.Open(apitest.Start(t, func(call apitest.Call) (proto.Message, error) {
				switch request, recall := call.Request.(*tuttiv1.SubmitRequest); {
				case !recall || !request.Recall:
					return nil, connect.NewError(connect.CodeInvalidArgument, "it was submitted again")
				case call.Group != 2:
					return nil, connect.NewError(connect.CodeNotFound, "none")
				case answers.Load():
					return &tuttiv1.SubmitResponse{Job: &tuttiv1.Summary{Id: 1002}}, nil
				}
				call.Header.Set(endpoint.RetryHeader, "0")
				return nil, connect.NewError(code, "not now")
			}).Credential)
			if err != nil {
				t.Fatal(err)
			}
			defer c.Close()
			specs := make([]*tuttiv1.JobSpec, 50)
			for i := range specs {
				specs[i] = &tuttiv1.JobSpec{Key: fmt.Sprint(i), Limit: 60, Pieces: []*tuttiv1.Piece{{Cluster: "basalt", Nodes: 1}}}
			}
			if name == "back" {
				c.SubmitBatch(t.Context(), specs)
				answers.Store(true)
				time.Sleep(time.Second)
			}
			defer time.AfterFunc(2500*time.Millisecond, func() { answers.Store(true) }).Stop()
			for _, result := range c.SubmitBatch(t.Context(), specs) {
				if result.Err != nil {
					t.Fatal(result.Err)
				}
			}
		})
	}
}

// A scheduler that has been silent gets only a moment at first, and these take longer.
func TestAKeyWaitsForAQuorumThatIsSlow(t *testing.T) {
	c, err := client.Open(apitest.Start(t, func(call apitest.Call) (proto.Message, error) {
		if request, ok := call.Request.(*tuttiv1.SubmitRequest); ok && !request.Recall {
			return &tuttiv1.SubmitResponse{Job: &tuttiv1.Summary{Id: 1001}}, nil
		} else if call.Group == 2 {
			return nil, connect.NewError(connect.CodeUnavailable, "no leader")
		} else if call.Group == 0 && ok {
			time.Sleep(2500 * time.Millisecond)
		}
		return nil, connect.NewError(connect.CodeNotFound, "none")
	}).Credential)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if _, err := c.Submit(ctx, &tuttiv1.JobSpec{Key: "k", Limit: 60, Pieces: []*tuttiv1.Piece{{Cluster: "basalt", Nodes: 1}}}); err != nil {
		t.Error(err)
	}
}
