package client_test

import (
	"context"
	"errors"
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
	"tutti/internal/contract/core"
	"tutti/internal/lab/apitest"
)

func jobsOf(group, count int) (ids []uint64) {
	for n := range count {
		ids = append(ids, core.JobID(group, uint64(n+1)))
	}
	return ids
}

func TestChangeAllGoesOnWhileAnswersCome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ids := jobsOf(1, 20_000)
		done, err := client.ChangeAll(t.Context(), 2*time.Second, func(ctx context.Context, id uint64) (uint64, error) {
			time.Sleep(time.Second)
			return id, ctx.Err()
		}, ids)
		if err != nil || !slices.Equal(done, ids) {
			t.Errorf("%d of %d were changed: %.200v", len(done), len(ids), err)
		}
	})
}

func TestChangeAllAccountsForEveryJobOfASchedulerThatStops(t *testing.T) {
	var answered atomic.Int32
	var reached sync.Map
	ctx, c := start(t, func(call apitest.Call) (proto.Message, error) {
		request, ok := call.Request.(*tuttiv1.CancelRequest)
		if !ok {
			return nil, connect.NewError(connect.CodeUnavailable, "no quorum")
		}
		reached.Store(request.Id, true)
		if call.Group == 1 && answered.Add(1) > 10 {
			<-call.Done()
			return nil, call.Err()
		}
		return &tuttiv1.CancelResponse{Job: &tuttiv1.Summary{Id: request.Id}}, nil
	})
	stopped, healthy := jobsOf(1, 600), jobsOf(2, 600)
	done, err := client.ChangeAll(ctx, 2*time.Second, func(ctx context.Context, id uint64) (uint64, error) {
		if _, err := c.Cancel(ctx, id); err != nil {
			return 0, fmt.Errorf("job %d: %w", id, err)
		}
		return id, nil
	}, stopped, healthy)
	if first, _ := errors.AsType[*client.Error](err); len(done) != 610 || !slices.Equal(done[10:], healthy) || !first.Is(client.ErrUnknown) {
		t.Fatalf("%d were cancelled: %.200v", len(done), err)
	}
	doubtful, list, _ := strings.Cut(err.Error(), "were not changed:")
	for _, id := range stopped {
		_, seen := reached.Load(id)
		left := slices.Contains(strings.Fields(list), fmt.Sprint(id))
		if named := strings.Contains(doubtful, fmt.Sprintf("job %d: no answer", id)); left && seen || !left && !named && !slices.Contains(done, id) {
			t.Errorf("job %d: reached the scheduler %v, listed as unchanged %v", id, seen, left)
		}
	}
}
