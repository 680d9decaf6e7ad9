package cli

import (
	"slices"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/apitest"
)

// changedBy runs a command on a site with some jobs, of which 2001 waits for 1001 if it is dependent, and
// returns those that it changed, in order. The site answers no listing while stalled says so.
func changedBy(t *testing.T, line string, stalled func() bool, jobs ...*tuttiv1.Summary) (changed []uint64, code int) {
	var mu sync.Mutex
	t.Setenv("TUTTI_CREDENTIAL", apitest.Start(t, func(call apitest.Call) (proto.Message, error) {
		mu.Lock()
		defer mu.Unlock()
		switch request := call.Request.(type) {
		case *tuttiv1.ListRequest:
			if stalled != nil && stalled() {
				return nil, connect.NewError(connect.CodeUnavailable, "no quorum")
			}
			response := &tuttiv1.ListResponse{}
			for _, job := range jobs {
				if slices.Contains(request.Ids, job.Id) {
					response.Jobs = append(response.Jobs, job)
				}
			}
			return response, nil
		case *tuttiv1.DetailsRequest:
			return &tuttiv1.DetailsResponse{Jobs: []*tuttiv1.Details{{Id: 2001, After: []*tuttiv1.Dependency{{Job: 1001}}}}}, nil
		case *tuttiv1.ShareRequest:
			return &tuttiv1.ShareResponse{Standings: []*tuttiv1.Standing{{User: "ann", Share: 0.5, Usage: 90}, {User: "bob", Share: 0.5}}}, nil
		case *tuttiv1.UpdateRequest:
			changed = append(changed, request.Id)
			return &tuttiv1.UpdateResponse{Job: &tuttiv1.Summary{Id: request.Id}}, nil
		}
		return nil, connect.NewError(connect.CodeUnimplemented, "not scripted")
	}).Credential)
	_, code = runUserVerb(line)
	mu.Lock()
	defer mu.Unlock()
	return changed, code
}

func pendingJob(id uint64, user string, start float64) *tuttiv1.Summary {
	return &tuttiv1.Summary{Id: id, User: user, State: tuttiv1.State_STATE_PENDING, Where: "basalt:1", Limit: 60, Submitted: float64(id), Start: start}
}

func TestHoldGoesByFairShareAndPromises(t *testing.T) {
	promised := pendingJob(9000, "ann", 100)
	promised.State = tuttiv1.State_STATE_PROMISED
	for line, want := range map[string][]uint64{"hold 1001 2001 3001": {2001, 1001, 3001}, "hold 9000 1001": {1001, 9000}} {
		if got, code := changedBy(t, line, nil, pendingJob(1001, "ann", 200), pendingJob(2001, "ann", 0), pendingJob(3001, "bob", 100), promised); !slices.Equal(got, want) || code != 0 {
			t.Errorf("%s changed %v, and exited %d", line, got, code)
		}
	}
}

func TestReleaseBeginsAtTheFrontOfTheQueue(t *testing.T) {
	jobs := []*tuttiv1.Summary{pendingJob(1001, "ann", 0), pendingJob(2001, "ann", 0), pendingJob(3001, "bob", 0), pendingJob(4001, "bob", 0), pendingJob(5001, "bob", 0)}
	for _, verb := range []string{"release", "priority --to 1", "limit --to 1m"} {
		if got, code := changedBy(t, verb+" 5001 2001 4001 1001 3001", nil, jobs...); !slices.Equal(got, []uint64{3001, 4001, 1001, 5001, 2001}) || code != 0 {
			t.Errorf("%s changed %v, and exited %d", verb, got, code)
		}
	}
}

func TestHoldChangesNothingBeforeItKnowsTheOrder(t *testing.T) {
	jobs := []*tuttiv1.Summary{pendingJob(1001, "ann", 0), pendingJob(2001, "ann", 0)}
	jobs[1].Cause = tuttiv1.Cause_CAUSE_DEPENDENCY
	if got, code := changedBy(t, "hold 1001 2001 --timeout 1s", func() bool { return true }, jobs...); got != nil || code != exitUnavailable {
		t.Errorf("with no listing it changed %v, and exited %d", got, code)
	}
	until := time.Now().Add(4 * time.Second)
	if got, code := changedBy(t, "hold 1001 2001 --timeout 1m", func() bool { return time.Now().Before(until) }, jobs...); !slices.Equal(got, []uint64{2001, 1001}) || code != 0 {
		t.Errorf("after a stall it changed %v, and exited %d", got, code)
	}
}
