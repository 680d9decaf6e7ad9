package cli

import (
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/apitest"
)

func TestTheWaitForAStartOutlastsTheTimeout(t *testing.T) {
	until := time.Now().Add(6 * time.Second)
	starting := func() error {
		return map[bool]error{true: connect.NewError(connect.CodeUnavailable, "a job is starting")}[time.Now().Before(until)]
	}
	credential := apitest.Start(t, func(call apitest.Call) (proto.Message, error) {
		switch call.Request.(type) {
		case *tuttiv1.NodesRequest:
			return &tuttiv1.NodesResponse{Sets: []*tuttiv1.NodeSet{{Names: map[int]string{1: "b1", 2: "c1"}[call.Group]}}, Starting: "b1"}, nil
		case *tuttiv1.DrainRequest:
			return &tuttiv1.DrainResponse{}, starting()
		case *tuttiv1.MaintainRequest:
			return &tuttiv1.MaintainResponse{Overlapping: []uint64{1001}}, starting()
		}
		return nil, connect.NewError(connect.CodeUnimplemented, "not scripted")
	}).Credential
	for _, command := range []string{"drain b1", "maintenance add rack --nodes b1 --from now --for 1h"} {
		t.Run(command, func(t *testing.T) {
			t.Parallel()
			began := time.Now()
			output, code := runUserVerb(command + " --timeout 5s --credential " + credential)
			if took := time.Since(began); code != 0 || time.Now().Before(until) {
				t.Errorf("it exited with %d after %v, and printed %q", code, took, output)
			}
		})
	}
}
