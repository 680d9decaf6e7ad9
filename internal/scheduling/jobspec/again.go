package jobspec

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
)

// CheckRetry refuses to run a job or an array again, unless it has ended badly and the site has all that it asked for.
func CheckRetry(job *tuttiv1.Job, user string, admin bool) error {
	s, why := job.Summary, ""
	switch {
	case !Finished(s.State) && s.ArrayId == s.Id:
		why = "has tasks that have not finished: wait for them, or name one task"
	case !Finished(s.State):
		why = "has not finished"
	case s.State == tuttiv1.State_STATE_COMPLETED:
		why = "has completed, so there is nothing to retry"
	case IsLost(s):
		why = "lost its scripts in a restore: submit it again"
	case len(job.History) == 0:
		why = "is a partner's guest: retry it at its own site"
	case job.Spec.Book:
		why = "was a booking, which needs a new time: submit it again"
	default:
		return mayChange("retry", s.User, user, admin)
	}
	return connect.Errorf(connect.CodeFailedPrecondition, "job %d %s", s.Id, why)
}

// RetrySpec returns the submission that runs the job with some id again. The original is that job, or its array.
// It keeps its dependencies, so that a job which was cancelled for one does not run without it.
func RetrySpec(id uint64, original *tuttiv1.Job, indices []uint32, limit float64) *tuttiv1.JobSpec {
	spec := proto.CloneOf(original.Spec)
	if original.Asked != nil {
		spec.Pieces, spec.Limit = original.Asked, cmp.Or(original.AskedLimit, spec.Limit)
	}
	if limit != 0 {
		spec = WithLimit(spec, limit)
	}
	spec.Key, spec.Held, spec.Priority = fmt.Sprint("the retry of ", id), false, 0
	if spec.Array != nil {
		words := make([]string, len(indices))
		for i, index := range indices {
			words[i] = strconv.FormatUint(uint64(index), 10)
		}
		spec.Array.Whole, spec.Array.Indices = cmp.Or(spec.Array.Whole, spec.Array.Indices), strings.Join(words, ",")
	}
	return spec
}
