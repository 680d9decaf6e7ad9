package client

import (
	"cmp"
	"context"
	"slices"

	"connectrpc.com/connect/v2"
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
		other, err := c.Peek(ctx, d.Job)
		if err != nil {
			return nil, err
		}
		if d.Indices = other.Spec.GetArray().GetIndices(); d.Indices == "" {
			d.Kind = tuttiv1.Dependency_KIND_AFTER_OK
		}
	}
	if !jobspec.Singleton(spec) {
		return spec, nil
	}
	jobs, err := c.List(ctx, Filter{User: cmp.Or(spec.User, c.User()), Schedulers: c.AllClusters(ctx), SkipEstimates: true, stopping: true})
	named := map[uint64]bool{}
	for _, job := range jobs {
		if id := cmp.Or(job.ArrayId, job.Id); job.Name == spec.Name && !named[id] {
			named[id], spec.After = true, append(spec.After, &tuttiv1.Dependency{Kind: tuttiv1.Dependency_KIND_SINGLETON, Job: id})
		}
	}
	return spec, err
}

// checkCircle refuses dependencies by which a job would wait for itself. No one scheduler sees all of such a circle.
func (c *Client) checkCircle(ctx context.Context, id uint64, after []*tuttiv1.Dependency) error {
	own, err := c.Peek(ctx, id)
	if err != nil {
		return err
	}
	walk := circleWalk{Client: c, own: own.Summary, namesakes: map[string][]*tuttiv1.Summary{}}
	seen := map[uint64]bool{0: true}
	for _, first := range after {
		for line := []uint64{walk.standsFor(first.GetJob())}; len(line) > 0; line = line[1:] {
			if seen[line[0]] {
				continue
			}
			seen[line[0]] = true
			job, err := c.Peek(ctx, line[0])
			if refusedAs(err, connect.CodeOutOfRange) {
				continue // It has expired, and so waits for nothing.
			} else if err != nil {
				return err
			}
			if line[0] == id || job.Summary.ArrayId == id {
				return refusal(connect.CodeInvalidArgument, "job %d cannot wait for job %d, which cannot end before it does", id, first.Job)
			}
			awaited, err := walk.awaitedBy(ctx, job)
			if err != nil {
				return err
			}
			line = append(line, awaited...)
		}
	}
	return nil
}

// A circleWalk follows dependencies in search of one job.
type circleWalk struct {
	*Client
	own *tuttiv1.Summary
	// namesakes has, for each owner of a singleton, the parent's jobs that have not been followed.
	namesakes map[string][]*tuttiv1.Summary
}

// standsFor takes a wait for a task's whole array as one for that task.
func (w *circleWalk) standsFor(id uint64) uint64 {
	if id != 0 && id == w.own.ArrayId {
		return w.own.Id
	}
	return id
}

func (w *circleWalk) awaitedBy(ctx context.Context, job *tuttiv1.Job) (ids []uint64, err error) {
	s := job.Summary
	if jobspec.Finished(s.State) || jobspec.Underway(s.State) && s.ArrayId != s.Id {
		return nil, nil
	}
	ids = append(ids, s.ArrayId)
	for _, d := range job.Spec.GetAfter() {
		if jobspec.TaskByTask(job.Spec, d) {
			ids = append(ids, d.Job)
		} else {
			ids = append(ids, w.standsFor(d.Job))
		}
	}
	if !jobspec.Singleton(job.Spec) {
		return ids, nil
	}
	others, listed := w.namesakes[s.User]
	if !listed {
		others, err = w.List(ctx, Filter{User: s.User, Schedulers: []string{"parent"}, SkipEstimates: true, Partial: true})
	}
	w.namesakes[s.User] = slices.DeleteFunc(others, func(other *tuttiv1.Summary) bool {
		id := cmp.Or(other.ArrayId, other.Id)
		if other.Name != s.Name || id >= s.Id {
			return false
		}
		ids = append(ids, w.standsFor(id))
		return true
	})
	return ids, err
}
