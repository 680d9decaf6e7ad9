package client_test

import (
	"errors"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/lab/apitest"
)

func TestAnyRefusalAfterALostAnswerIsUnknown(t *testing.T) {
	for _, code := range []connect.Code{connect.CodeInvalidArgument, connect.CodePermissionDenied, connect.CodeUnauthenticated} {
		var tries atomic.Int32
		ctx, c := start(t, func(call apitest.Call) (proto.Message, error) {
			_, batch := call.Request.(*tuttiv1.SubmitBatchRequest)
			switch {
			case !batch && submission(call) == nil:
				return nil, connect.NewError(connect.CodeUnavailable, "no probe is answered")
			case tries.Add(1)%2 == 1:
				return nil, connect.NewError(connect.CodeInternal, "the answer was lost")
			case batch:
				return &tuttiv1.SubmitBatchResponse{Results: []*tuttiv1.SubmitBatchResponse_Result{{Code: code.String()}}}, nil
			}
			return nil, connect.NewError(code, "no")
		})
		_, alone := c.Submit(ctx, on("basalt"))
		if inBatch := c.SubmitBatch(ctx, []*tuttiv1.JobSpec{on("basalt")})[0].Err; !errors.Is(alone, client.ErrUnknown) || !errors.Is(inBatch, client.ErrUnknown) {
			t.Errorf("%v gave %v, and in a batch %v", code, alone, inBatch)
		}
	}
}

func TestASpecThatCannotBeSentTakesNoOtherWithIt(t *testing.T) {
	ctx, c := start(t, func(call apitest.Call) (proto.Message, error) {
		response := &tuttiv1.SubmitBatchResponse{}
		request, _ := call.Request.(*tuttiv1.SubmitBatchRequest)
		for range request.GetSpecs() {
			response.Results = append(response.Results, &tuttiv1.SubmitBatchResponse_Result{Job: &tuttiv1.Summary{Id: 1001}})
		}
		return response, nil
	})
	bad := on("basalt")
	bad.Name = "caf\xe9"
	if results := c.SubmitBatch(ctx, []*tuttiv1.JobSpec{bad, on("basalt")}); !errors.Is(results[0].Err, client.ErrRefused) || results[1].Job == nil {
		t.Errorf("results = %v", results)
	}
}

func TestAKeyIsNotFreshAfterALostAnswer(t *testing.T) {
	var tries atomic.Int32
	ctx, c := start(t, func(call apitest.Call) (proto.Message, error) {
		spec := submission(call)
		if batch, ok := call.Request.(*tuttiv1.SubmitBatchRequest); ok {
			spec = batch.Specs[0]
		}
		if spec == nil {
			return follow(call, 0)
		}
		first := tries.Add(1)%2 == 1
		if spec.FreshKey != first {
			t.Errorf("try %d was %v", tries.Load(), spec)
		}
		if first {
			return nil, connect.NewError(connect.CodeInternal, "the answer was lost")
		}
		return nil, connect.NewError(connect.CodeInvalidArgument, "enough")
	})
	_, _ = c.Submit(ctx, on("basalt"))
	if c.SubmitBatch(ctx, []*tuttiv1.JobSpec{on("basalt")}); tries.Load() != 4 {
		t.Errorf("there were %d tries", tries.Load())
	}
}
