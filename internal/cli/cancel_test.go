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

func TestCancelMakesOneCallAndPrintsInTheOrderGiven(t *testing.T) {
	calls := make(chan []uint64, 10)
	t.Setenv("TUTTI_CREDENTIAL", apitest.StartVerbatim(t, func(call apitest.Call) (proto.Message, error) {
		request, ok := call.Request.(*tuttiv1.ChangeRequest)
		if !ok || !request.Cancel {
			return nil, connect.NewError(connect.CodeUnimplemented, "not scripted")
		}
		calls <- request.Ids
		response := &tuttiv1.ChangeResponse{}
		for _, id := range slices.Sorted(slices.Values(request.Ids)) {
			response.Jobs = append(response.Jobs, &tuttiv1.Summary{Id: id, State: tuttiv1.State_STATE_CANCELLED})
		}
		return response, nil
	}).Credential)
	output, code := runUserVerb("cancel 3001 2001 1001 2001")
	if code != 0 || len(calls) != 1 || !slices.Equal(<-calls, []uint64{3001, 2001, 1001}) || !strings.HasPrefix(output, "Job 3001") {
		t.Errorf("exited %d and printed %q", code, output)
	}
}
