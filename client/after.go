package client

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/scheduling/jobspec"
)

// completed returns a spec with what its dependencies need, and its own scheduler cannot know: the indices of
// each array that it follows task by task, and the clusters' jobs that a singleton must wait for.
func (c *Client) completed(ctx context.Context, spec *tuttiv1.JobSpec) (*tuttiv1.JobSpec, error) {
	lacksIndices := func(d *tuttiv1.Dependency) bool { return jobspec.TaskByTask(spec, d) && d.Indices == "" }
	if !jobspec.Singleton(spec) && !slices.ContainsFunc(spec.GetAfter(), lacksIndices) {
		return spec, nil
	}
	spec = proto.CloneOf(spec)
	for _, d := range spec.After {
		if !lacksIndices(d) {
			continue
		}
		indices, err := c.indicesOf(ctx, d.Job)
		if err != nil && expiredIn(err).GetState() != tuttiv1.State_STATE_COMPLETED {
			return nil, err
		}
		if d.Indices = indices; indices == "" {
			d.Kind = tuttiv1.Dependency_KIND_AFTER_OK
		}
	}
	if !jobspec.Singleton(spec) {
		return spec, nil
	}
	jobs, err := c.List(ctx, Filter{User: cmp.Or(spec.User, c.User()), Schedulers: c.AllClusters(ctx), SkipEstimates: true, Stopping: true})
	named := map[uint64]bool{}
	for _, job := range jobs {
		if id := cmp.Or(job.ArrayId, job.Id); job.Name == spec.Name && !named[id] {
			named[id], spec.After = true, append(spec.After, &tuttiv1.Dependency{Kind: tuttiv1.Dependency_KIND_SINGLETON, Job: id})
		}
	}
	return spec, err
}
