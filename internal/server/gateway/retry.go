package gateway

import (
	"context"

	"tutti/api/tuttiv1"
	"tutti/internal/scheduling/jobspec"
)

// Retry reads a finished job, which never changes, and submits it under a key that is made from its id.
func (s service) Retry(ctx context.Context, r *tuttiv1.RetryRequest) (*tuttiv1.RetryResponse, error) {
	original, indices, err := s.toRetry(ctx, r.Id)
	if err != nil {
		return nil, err
	}
	for refusals := uint32(0); ; {
		spec := jobspec.RetrySpec(r.Id, original, indices, r.Limit)
		spec.Refusals = refusals
		response, err := s.Submit(ctx, &tuttiv1.SubmitRequest{Spec: spec, Sought: true})
		stale := jobspec.StaleTryIn(err)
		if stale == nil {
			return &tuttiv1.RetryResponse{Job: response.GetJob()}, err
		}
		refusals = stale.Refusals
	}
}

// toRetry returns the job or the array that an id was submitted as, and the indices of the tasks that are to run again.
func (s service) toRetry(ctx context.Context, id uint64) (_ *tuttiv1.Job, indices []uint32, _ error) {
	got, err := s.Get(ctx, &tuttiv1.GetRequest{Id: id, SkipEstimates: true})
	if caller := visitOf(ctx).caller; err == nil {
		err = jobspec.CheckRetry(got.Job, caller.User, caller.Admin)
	}
	named := got.GetJob().GetSummary()
	if err != nil || named.ArrayId == 0 {
		return got.GetJob(), nil, err
	} else if named.ArrayId != id {
		got, err = s.Get(ctx, &tuttiv1.GetRequest{Id: named.ArrayId, SkipEstimates: true})
		return got.GetJob(), []uint32{named.ArrayIndex}, err
	}
	tasks, err := s.List(ctx, &tuttiv1.ListRequest{Ids: []uint64{id}, SkipEstimates: true})
	if len(tasks.GetExpired()) > 0 {
		err = jobspec.ExpiredError(tasks.Expired[0])
	}
	for _, task := range tasks.GetJobs() {
		if task.State != tuttiv1.State_STATE_COMPLETED {
			indices = append(indices, task.ArrayIndex)
		}
	}
	return got.Job, indices, err
}
