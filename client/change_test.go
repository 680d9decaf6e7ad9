package client_test

import (
	"errors"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/lab/apitest"
)

// The one id could be that of a large array.
func TestAChangeIsWaitedForAsLongAsItsSchedulerAnswers(t *testing.T) {
	t.Parallel()
	ctx, c := start(t, func(call apitest.Call) (proto.Message, error) {
		if call.Replica != 1 {
			return follow(call, 1)
		}
		if _, ok := call.Request.(*tuttiv1.StatusRequest); ok && call.Group == 1 {
			return &tuttiv1.StatusResponse{}, nil
		}
		select {
		case <-call.Done():
		case <-time.After(2500 * time.Millisecond):
		}
		return &tuttiv1.CancelResponse{}, call.Err()
	})
	for id, want := range map[uint64]error{1001: nil, 1002: client.ErrUnknown} {
		if err := c.Change(ctx, time.Second, &tuttiv1.ChangeRequest{Ids: []uint64{id}, Cancel: true}).Err(); !errors.Is(err, want) {
			t.Errorf("job %d: %v, want %v", id, err, want)
		}
	}
}
