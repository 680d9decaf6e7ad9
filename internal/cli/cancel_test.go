package cli

import (
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/apitest"
)

func TestCancelFreesNodesLastAndPrintsInTheOrderGiven(t *testing.T) {
	cancelled := make(chan uint64, 10)
	t.Setenv("TUTTI_CREDENTIAL", apitest.Start(t, func(call apitest.Call) (proto.Message, error) {
		switch request := call.Request.(type) {
		case *tuttiv1.ListRequest:
			if len(request.Ids) > 2 {
				return nil, connect.NewError(connect.CodeInvalidArgument, "ask about fewer at a time")
			}
			response := &tuttiv1.ListResponse{}
			for _, id := range request.Ids {
				response.Jobs = append(response.Jobs, &tuttiv1.Summary{Id: id, State: tuttiv1.State_STATE_PENDING})
				if id == 1001 {
					response.Jobs[0].State = tuttiv1.State_STATE_RUNNING
				}
			}
			return response, nil
		case *tuttiv1.CancelRequest:
			cancelled <- request.Id
			return &tuttiv1.CancelResponse{Job: &tuttiv1.Summary{Id: request.Id, State: tuttiv1.State_STATE_CANCELLED}}, nil
		}
		return nil, connect.NewError(connect.CodeUnimplemented, "not scripted")
	}).Credential)
	output, code := runUserVerb("cancel 1001 2001 3001 2001 4001")
	var order []uint64
	for len(cancelled) > 0 {
		order = append(order, <-cancelled)
	}
	if code != 0 || !slices.Equal(order, []uint64{4001, 3001, 2001, 1001}) || !strings.HasPrefix(output, "Job 1001") {
		t.Errorf("cancelled %v, exited %d and printed %q", order, code, output)
	}
}
