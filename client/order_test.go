package client_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/contract/knownbug"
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

// arrivals changes twelve queued jobs in some order, of which the calls for some take longer to arrive.
func arrivals(t *testing.T, order func(*client.Client, context.Context, time.Duration, []uint64, []*tuttiv1.Summary) client.Order, delay func(id uint64) time.Duration) (ids, arrived []uint64) {
	var jobs []*tuttiv1.Summary
	for id := uint64(1001); len(ids) < 12; id += 1000 {
		ids, jobs = append(ids, id), append(jobs, &tuttiv1.Summary{Id: id, State: tuttiv1.State_STATE_PENDING})
	}
	synctest.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		change := func(_ context.Context, id uint64) (uint64, error) {
			time.Sleep(delay(id))
			mu.Lock()
			defer mu.Unlock()
			arrived = append(arrived, id)
			return id, nil
		}
		if _, err := client.ChangeInOrder(t.Context(), 0, change, order(new(client.Client), t.Context(), 0, ids, jobs)); err != nil {
			t.Fatal(err)
		}
	})
	return ids, arrived
}

func TestKnownACancelOfManyJobsSwapsNeighbours(t *testing.T) {
	ids, arrived := arrivals(t, (*client.Client).CancelOrder, func(id uint64) time.Duration { return time.Duration(id) })
	var wrong error
	if slices.Reverse(ids); !slices.Equal(arrived, ids) {
		wrong = fmt.Errorf("they were cancelled as %v", arrived)
	}
	knownbug.Expect(t, "a cancel or hold of many jobs", wrong)
}

func TestKnownAReleaseOfManyJobsSwapsNeighbours(t *testing.T) {
	ids, arrived := arrivals(t, (*client.Client).ReleaseOrder, func(id uint64) time.Duration { return time.Millisecond - time.Duration(id) })
	var wrong error
	if !slices.Equal(arrived, ids) {
		wrong = fmt.Errorf("they were released as %v", arrived)
	}
	knownbug.Expect(t, "a release of several jobs", wrong)
}
