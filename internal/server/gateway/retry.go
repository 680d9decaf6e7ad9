package gateway

import (
	"context"
	"slices"

	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/endpoint"
	"tutti/internal/scheduling/jobspec"
)

// Retry reads a finished job, which never changes, and submits it under a key that is made from its id.
func (s service) Retry(ctx context.Context, r *tuttiv1.RetryRequest) (*tuttiv1.RetryResponse, error) {
	got, err := s.Get(ctx, &tuttiv1.GetRequest{Id: r.Id, SkipEstimates: true})
	if caller := visitOf(ctx).caller; err == nil {
		err = jobspec.CheckRetry(got.Job, caller.User, caller.Admin)
	}
	var tasks []*tuttiv1.Summary
	if err == nil && got.Job.Spec.Array != nil {
		tasks, err = s.tasksToRetry(ctx, r.Id)
	}
	if err != nil {
		return nil, err
	}
	for refusals := uint32(0); ; {
		spec := jobspec.RetrySpec(got.Job, tasks, r.Limit)
		spec.Refusals = refusals
		response, err := s.Submit(ctx, &tuttiv1.SubmitRequest{Spec: spec, Sought: true})
		stale := jobspec.StaleTryIn(err)
		if stale == nil {
			return &tuttiv1.RetryResponse{Job: response.GetJob()}, err
		}
		refusals = stale.Refusals
	}
}

// tasksToRetry returns those of a finished array that did not complete. One new array must be able to stand for them all.
func (s service) tasksToRetry(ctx context.Context, array uint64) ([]*tuttiv1.Summary, error) {
	listed, err := briefly(ctx, s.List, &tuttiv1.ListRequest{Ids: []uint64{array}, SkipEstimates: true})
	if err != nil {
		return nil, err
	} else if len(listed.Expired) > 0 {
		return nil, jobspec.ExpiredError(listed.Expired[0])
	}
	tasks := slices.DeleteFunc(listed.Jobs, func(task *tuttiv1.Summary) bool { return task.State == tuttiv1.State_STATE_COMPLETED })
	for some := range slices.Chunk(tasks, endpoint.MaxListedIDs/10) {
		request := &tuttiv1.DetailsRequest{}
		for _, task := range some {
			request.Ids = append(request.Ids, task.Id)
		}
		details, err := briefly(ctx, s.Details, request)
		if err != nil {
			return nil, err
		}
		for _, task := range details.Jobs {
			if len(task.After) > 0 {
				return nil, connect.Errorf(connect.CodeFailedPrecondition,
					"job %d has a task, %d, with dependencies of its own, which a retry could not keep: submit its tasks again", array, task.Id)
			}
		}
	}
	return tasks, nil
}
