package slurm

import (
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/lab/apitest"
)

func TestAListingGoesOnWhileAnswersCome(t *testing.T) {
	r, end := newRig(t), time.Now().Add(patience+time.Second)
	r.intercept(func(request proto.Message) proto.Message {
		if _, ok := request.(*tuttiv1.HistoryRequest); !ok || time.Now().After(end) {
			return nil
		}
		r.mu.Unlock() // One scheduler's slow answer must not hold up the others, or the question of who leads.
		time.Sleep(100 * time.Millisecond)
		r.mu.Lock()
		return &tuttiv1.HistoryResponse{NextPage: []byte(time.Now().String())}
	})
	if _, said, code := r.run("sacct"); code != 0 {
		t.Errorf("it said %q", said)
	}
}

func TestOneSchedulersLateAnswerDoesNotPutOffAnothersFailure(t *testing.T) {
	r, began := newRig(t), time.Now()
	r.refuse = func(call apitest.Call) error {
		if _, lists := call.Request.(*tuttiv1.ListRequest); lists && (call.Group == core.ParentGroup || time.Since(began) < patience-2*time.Second) {
			return connect.NewError(connect.CodeUnavailable, "it is out of reach")
		}
		return nil
	}
	if _, said, code := r.run("squeue"); code == 0 || time.Since(began) > patience+5*time.Second {
		t.Errorf("after %v it ended with %d, and said %q", time.Since(began), code, said)
	}
}
