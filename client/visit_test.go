package client_test

import (
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/tether"
	"tutti/internal/lab/apitest"
)

// A stall can only lengthen the wait, so one short wait is enough.
func TestAPartnersNodeThatMissesAVisitIsSoonAskedAgain(t *testing.T) {
	asked := make(chan time.Time, 100)
	ctx, c := start(t, func(call apitest.Call) (proto.Message, error) {
		if _, visit := call.Request.(*tuttiv1.VisitRequest); !visit {
			return accept(call)
		}
		if asked <- time.Now(); len(asked) > 1 {
			return nil, connect.NewError(connect.CodeFailedPrecondition, "it has ended")
		}
		return &tuttiv1.VisitResponse{Cluster: "coast/petrel", Node: "petrel1"}, nil
	})
	var wait time.Duration
	for range 4 {
		if _, _, err := c.Visit(ctx, &tuttiv1.VisitRequest{Id: 1000}); len(asked) < 2 {
			t.Fatalf("it asked %d times, and gave %v", len(asked), err)
		}
		first := <-asked
		if wait = (<-asked).Sub(first); wait < tether.FirstPatience {
			return
		}
	}
	t.Errorf("it asked again only after %v", wait)
}
