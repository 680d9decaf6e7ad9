package client_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/lab/apitest"
)

func TestAnInterruptedCancelLeavesNoArrayHeldInSilence(t *testing.T) {
	const pending, running = tuttiv1.State_STATE_PENDING, tuttiv1.State_STATE_RUNNING
	jobs := []*tuttiv1.Summary{{Id: 1001, State: pending}, {Id: 3001, ArrayId: 2001, State: running}, {Id: 4001, ArrayId: 2001, State: pending}}
	for _, answers := range []bool{true, false} {
		var held, cancelled atomic.Bool
		ctx, interrupt := context.WithCancel(t.Context())
		c, err := client.Open(apitest.Start(t, func(call apitest.Call) (proto.Message, error) {
			switch request := call.Request.(type) {
			case *tuttiv1.ListRequest:
				return &tuttiv1.ListResponse{Jobs: jobs}, nil
			case *tuttiv1.DetailsRequest:
				return &tuttiv1.DetailsResponse{}, nil
			case *tuttiv1.UpdateRequest:
				held.Store(true)
				return &tuttiv1.UpdateResponse{}, nil
			case *tuttiv1.CancelRequest:
				if interrupt(); answers {
					cancelled.CompareAndSwap(false, request.Id == 2001)
					return &tuttiv1.CancelResponse{}, nil
				}
			}
			return nil, connect.NewError(connect.CodeUnavailable, "no quorum")
		}).Credential)
		if err != nil {
			t.Fatal(err)
		}
		_, err = client.ChangeInOrder(ctx, 0, c.Cancel, c.CancelOrder(ctx, 0, []uint64{1001, 2001}, nil))
		if said := err != nil && strings.Contains(err.Error(), "job 2001 may be left held"); !held.Load() || cancelled.Load() != answers || said == answers {
			t.Errorf("held is %v and cancelled %v, and the error is %v", held.Load(), cancelled.Load(), err)
		}
		c.Close()
		interrupt()
	}
}
