package parent

import (
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/endpoint"
	"tutti/internal/scheduling/jobspec"
)

// An array's paths are stored once, but given for each task.
func TestDetailsOfTheLargestTasksAreAskedForAFewAtATime(t *testing.T) {
	r := newRig(t)
	s, long := spec(slices.Repeat([]string{"a"}, jobspec.MaxPieces)...), strings.Repeat("/x", jobspec.MaxPath/2)
	s.Array, s.Held = &tuttiv1.Array{Indices: "1-1000", Throttle: 1}, true
	for _, piece := range s.Pieces {
		piece.Nodes, piece.Script = 1, &tuttiv1.Script{Text: "true", Dir: long, Output: long, Error: long, Input: long}
	}
	array := response[*tuttiv1.SubmitResponse](t, r.submit(s)).Job.Id
	var ids []uint64
	for place := range endpoint.MaxListedIDs {
		ids = append(ids, jobspec.TaskID(array, place))
	}
	if answer := r.call("ann", &tuttiv1.DetailsRequest{Ids: ids}); connect.CodeOf(answer.Err) != connect.CodeResourceExhausted {
		t.Errorf("the answer has %d MiB, and the error is %v", proto.Size(answer.Response)>>20, answer.Err)
	}
	if few := response[*tuttiv1.DetailsResponse](t, r.call("ann", &tuttiv1.DetailsRequest{Ids: ids[:2]})); len(few.Jobs) != 2 {
		t.Errorf("two ids gave %d jobs", len(few.Jobs))
	}
}
