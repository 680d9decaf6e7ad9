package cli

import (
	"strings"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/apitest"
)

func TestWaitForAStartCountsAnEarlierAttempt(t *testing.T) {
	t.Setenv("TUTTI_CREDENTIAL", apitest.StartWithLeaders(t, func(call apitest.Call) (proto.Message, error) {
		id := call.Request.(*tuttiv1.GetRequest).Id
		state := map[uint64]tuttiv1.State{1001: tuttiv1.State_STATE_PENDING, 2001: tuttiv1.State_STATE_CANCELLED}[id]
		history := []*tuttiv1.Event{{Text: "started on b1"}, {Text: "requeued: b1 fell silent"}}
		return &tuttiv1.GetResponse{Job: &tuttiv1.Job{Summary: &tuttiv1.Summary{Id: id, State: state}, History: history}}, nil
	}).Credential)
	if output, code := runUserVerb("wait --for start 2001"); code != 0 {
		t.Errorf("for one that has ended, it exited with %d, and printed %q", code, output)
	}
	if output, code := runUserVerb("wait --for promise --timeout 1s 1001"); code != exitUnavailable {
		t.Errorf("for one that waits again, it exited with %d, and printed %q", code, output)
	}
}

func TestWaitSaysOnceThatItsJobIsHeld(t *testing.T) {
	var looks atomic.Int32
	t.Setenv("TUTTI_CREDENTIAL", apitest.StartWithLeaders(t, func(apitest.Call) (proto.Message, error) {
		job := &tuttiv1.Summary{Id: 1001, State: tuttiv1.State_STATE_PENDING}
		if look := looks.Add(1); look > 4 {
			job.State = tuttiv1.State_STATE_COMPLETED
		} else if look > 1 {
			job.Cause, job.Reason = tuttiv1.Cause_CAUSE_HELD, "it is held"
		}
		return &tuttiv1.GetResponse{Job: &tuttiv1.Job{Summary: job}}, nil
	}).Credential)
	var stdout, stderr strings.Builder
	code := Main([]string{"wait", "1001"}, nil, &stdout, &stderr)
	if code != 0 || stdout.String() != "Job 1001: completed\n" || strings.Count(stderr.String(), "it is held") != 1 {
		t.Errorf("it exited with %d, and printed %q and %q", code, &stdout, &stderr)
	}
}
