package client

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/scheduling/jobspec"
)

// failoverPatience outlasts a change of leader.
const failoverPatience = 3 * time.Second

// CancelOrder splits some jobs and arrays into batches for [ChangeAll], so that cancelling or
// holding one starts none of the others. A job goes before those that it depends on, a queued
// job before those ahead of it, and running jobs go last. Known may have the jobs' summaries.
// It asks for the rest, and jobs whose scheduler does not answer in time go at the very end.
func (c *Client) CancelOrder(ctx context.Context, ids []uint64, known []*tuttiv1.Summary) [][]uint64 {
	if len(ids) < 2 {
		return [][]uint64{ids}
	}
	o := ordering{jobs: map[uint64]*tuttiv1.Summary{}, after: map[uint64][]uint64{}, depths: map[uint64]int{}}
	o.note(known)
	ctx, cancel := context.WithTimeout(ctx, failoverPatience)
	defer cancel()
	// A cancellation also spreads through jobs that were not named, so those are followed too.
	for next := ids; len(next) > 0 && ctx.Err() == nil; {
		next = o.explore(ctx, c, next)
	}
	return o.batches(ids)
}

// An ordering is what is known of some jobs, and of those that they wait for.
type ordering struct {
	mu sync.Mutex
	// jobs has unfinished ones. For an array, it has a task that is furthest on.
	jobs map[uint64]*tuttiv1.Summary
	// after has an entry for each job or array that has been asked what it waits for.
	after  map[uint64][]uint64
	depths map[uint64]int
}

func (o *ordering) note(jobs []*tuttiv1.Summary) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, job := range jobs {
		if jobspec.Finished(job.State) {
			continue
		}
		o.jobs[job.Id] = job
		if other := o.jobs[job.ArrayId]; job.ArrayId != 0 && (other == nil || progress(job) > progress(other)) {
			o.jobs[job.ArrayId] = job
		}
	}
}

// The stages of an unfinished job.
const (
	stageHeld = iota
	stageDependent
	stageQueued
	stageUnderway
)

func progress(job *tuttiv1.Summary) int {
	switch {
	case job.State == tuttiv1.State_STATE_RUNNING || job.State == tuttiv1.State_STATE_UNKNOWN:
		return stageUnderway
	case jobspec.Held(job.Cause):
		return stageHeld
	case job.Cause == tuttiv1.Cause_CAUSE_DEPENDENCY:
		return stageDependent
	}
	return stageQueued
}

// explore learns of some jobs from each scheduler that answers, and returns those that they wait for.
func (o *ordering) explore(ctx context.Context, c *Client, ids []uint64) (next []uint64) {
	byGroup := map[int][]uint64{}
	for _, id := range ids {
		byGroup[core.GroupOf(id)] = append(byGroup[core.GroupOf(id)], id)
	}
	var all sync.WaitGroup
	for _, own := range byGroup {
		all.Go(func() {
			if unseen := o.unseen(own); len(unseen) > 0 {
				jobs, _ := c.List(ctx, Filter{IDs: unseen, SkipEstimates: true, Partial: true}) // The change itself will report a failure.
				o.note(jobs)
			}
			details, _ := c.Details(ctx, o.unasked(own))
			o.mu.Lock()
			defer o.mu.Unlock()
			for id, job := range details {
				for _, d := range job.After {
					o.after[id], next = append(o.after[id], d.Job), append(next, d.Job)
				}
			}
		})
	}
	all.Wait()
	return slices.Compact(slices.Sorted(slices.Values(next)))
}

func (o *ordering) unseen(ids []uint64) []uint64 {
	o.mu.Lock()
	defer o.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(ids), func(id uint64) bool { return o.jobs[id] != nil })
}

// unasked returns the jobs and arrays among ids that may wait for others, and marks them as asked.
func (o *ordering) unasked(ids []uint64) (families []uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, id := range ids {
		if _, asked := o.after[o.family(id)]; !asked && o.jobs[id] != nil && progress(o.jobs[id]) <= stageDependent {
			o.after[o.family(id)], families = nil, append(families, o.family(id))
		}
	}
	return families
}

// family returns the array of a task, whose dependencies it shares, or else id.
func (o *ordering) family(id uint64) uint64 { return cmp.Or(o.jobs[id].GetArrayId(), id) }

// depth is the length of the longest chain of jobs that id waits for. Those are older, so it ends.
func (o *ordering) depth(id uint64) int {
	id = o.family(id)
	depth, done := o.depths[id]
	if !done {
		for _, other := range o.after[id] {
			depth = max(depth, 1+o.depth(other))
		}
		o.depths[id] = depth
	}
	return depth
}

func (o *ordering) batches(ids []uint64) (batches [][]uint64) {
	var dependent [][]uint64
	var held, queued, arrays, underway, rest []uint64
	for _, id := range ids {
		switch job, depth := o.jobs[id], o.depth(id); {
		case job == nil:
			rest = append(rest, id)
		case depth > 0:
			dependent = append(dependent, make([][]uint64, max(0, depth-len(dependent)))...)
			dependent[depth-1] = append(dependent[depth-1], id)
		case progress(job) == stageHeld:
			held = append(held, id)
		case progress(job) < stageUnderway:
			queued = append(queued, id)
		case job.Id != id:
			arrays = append(arrays, id)
		default:
			underway = append(underway, id)
		}
	}
	slices.SortFunc(queued, func(a, b uint64) int {
		x, y := o.jobs[a], o.jobs[b]
		return cmp.Or(cmp.Compare(y.Priority, x.Priority), cmp.Compare(x.Submitted, y.Submitted), cmp.Compare(a, b))
	})
	// The calls of a batch arrive in any order. That matters most at the front of the queue, so batches grow from there.
	for taken := 0; taken < len(queued); {
		end := min(len(queued), taken+1+taken/8)
		batches, taken = append(batches, queued[taken:end]), end
	}
	batches = slices.Concat(batches, [][]uint64{held}, dependent)
	slices.Reverse(batches)
	// An array that has running tasks may have queued ones too.
	for _, id := range slices.Backward(slices.Sorted(slices.Values(arrays))) {
		batches = append(batches, []uint64{id})
	}
	return append(batches, underway, rest)
}
