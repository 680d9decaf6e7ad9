package cli

import (
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/lab/apitest"
)

func TestTheWaitForAStartOutlastsTheTimeout(t *testing.T) {
	credential := apitest.Start(t, func(call apitest.Call) (proto.Message, error) {
		switch call.Request.(type) {
		case *tuttiv1.NodesRequest:
			return &tuttiv1.NodesResponse{Sets: []*tuttiv1.NodeSet{{Names: map[int]string{1: "b1", 2: "c1"}[call.Group]}}, Starting: "b1"}, nil
		case *tuttiv1.DrainRequest:
			return &tuttiv1.DrainResponse{}, nil
		case *tuttiv1.MaintainRequest:
			return &tuttiv1.MaintainResponse{Overlapping: []uint64{1001}}, nil
		}
		return nil, connect.NewError(connect.CodeUnimplemented, "not scripted")
	}).Credential
	for _, command := range []string{"drain b1", "maintenance add rack --nodes b1 --from now --for 1h"} {
		t.Run(command, func(t *testing.T) {
			t.Parallel()
			began := time.Now()
			output, code := runUserVerb(command + " --timeout 5s --credential " + credential)
			if took := time.Since(began); code != 0 || took < core.ArmAhead+core.StartWindow {
				t.Errorf("it exited with %d after %v, and printed %q", code, took, output)
			}
		})
	}
}
