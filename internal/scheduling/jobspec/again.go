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
	case s.ArrayId != 0 && s.ArrayId != s.Id:
		why = fmt.Sprintf("is a task: retry its array, %d, which runs each task that did not complete", s.ArrayId)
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
	case IsInteractive(job.Spec):
		why = "was interactive, so the site does not have its command: run that again"
	case Singleton(job.Spec):
		why = "is a singleton, which must look for its namesakes afresh: submit it again"
	default:
		return mayChange("retry", s.User, user, admin)
	}
	return connect.Errorf(connect.CodeFailedPrecondition, "job %d %s", s.Id, why)
}

// retryKey and a job's id are the key of its retry.
const retryKey = "the retry of "

// RetryOf returns the job or array that a spec runs again, or zero.
func RetryOf(spec *tuttiv1.JobSpec) uint64 {
	number, is := strings.CutPrefix(spec.Key, retryKey)
	if !is {
		return 0
	}
	id, _ := strconv.ParseUint(number, 10, 64) // It is zero for any other text.
	return id
}

// RetrySpec returns the submission that runs a job again, or some tasks of an array.
// It keeps its dependencies, so that a job which was cancelled for one does not run without it.
func RetrySpec(original *tuttiv1.Job, tasks []*tuttiv1.Summary, limit float64) *tuttiv1.JobSpec {
	spec := proto.CloneOf(original.Spec)
	if original.Asked != nil {
		spec.Pieces, spec.Limit = original.Asked, cmp.Or(original.AskedLimit, spec.Limit)
	}
	if limit = cmp.Or(limit, changedLimit(spec, tasks)); limit != 0 {
		spec = WithLimit(spec, limit)
	}
	spec.Key, spec.Held, spec.Priority = fmt.Sprint(retryKey, original.Summary.Id), false, 0
	// A retry that never began may still have been waiting for the end of the job before it.
	if before := RetryOf(original.Spec); before != 0 && before < original.Summary.Id && original.Summary.Start == 0 {
		spec.After = append(spec.After, &tuttiv1.Dependency{Kind: tuttiv1.Dependency_KIND_AFTER_ANY, Job: before})
	}
	if spec.Array != nil {
		indices := make([]string, len(tasks))
		for i, task := range tasks {
			indices[i] = strconv.FormatUint(uint64(task.ArrayIndex), 10)
		}
		spec.Array.Whole, spec.Array.Indices = cmp.Or(spec.Array.Whole, spec.Array.Indices), strings.Join(indices, ",")
	}
	return spec
}

// changedLimit returns the longest limit of some tasks, unless their array's spec has that one too.
func changedLimit(spec *tuttiv1.JobSpec, tasks []*tuttiv1.Summary) (longest float64) {
	for _, task := range tasks {
		longest = max(longest, task.Limit)
	}
	for _, piece := range spec.Pieces {
		for _, option := range Options(piece) {
			if cmp.Or(option.Limit, piece.Limit, spec.Limit) == longest {
				return 0
			}
		}
	}
	return longest
}
