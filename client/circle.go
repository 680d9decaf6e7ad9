package client

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
	"tutti/internal/scheduling/jobspec"
)

// checkCircle refuses dependencies by which a job would wait for itself. No one scheduler sees all of such a circle.
func (c *Client) checkCircle(ctx context.Context, id uint64, after []*tuttiv1.Dependency) error {
	own, err := c.Peek(ctx, id)
	if err != nil {
		return err
	}
	walk := circleWalk{Client: c, own: own.Summary, namesakes: map[string][]*tuttiv1.Summary{}, arrays: map[uint64]*tuttiv1.Job{}}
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
	arrays    map[uint64]*tuttiv1.Job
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
	switch {
	case jobspec.Finished(s.State) || jobspec.Underway(s.State) && s.ArrayId != s.Id:
		return nil, nil
	case s.ArrayId == 0:
		return w.awaitedAsAWhole(ctx, job)
	case w.arrays[s.ArrayId] == nil:
		if w.arrays[s.ArrayId], err = w.Peek(ctx, s.ArrayId); err == nil {
			ids, err = w.awaitedAsAWhole(ctx, w.arrays[s.ArrayId])
		}
		if err != nil {
			return nil, err
		}
	}
	more, err := w.awaitedByTasks(ctx, w.arrays[s.ArrayId], s.Id)
	return append(ids, more...), err
}

// awaitedByTasks returns what one of an array's tasks waits for by itself, or with the array's id, any of them.
func (w *circleWalk) awaitedByTasks(ctx context.Context, array *tuttiv1.Job, id uint64) (ids []uint64, _ error) {
	indexOf := map[uint64]uint32{}
	indices, _ := jobspec.Indices(array.Spec.GetArray().GetIndices()) // Its scheduler has checked them.
	for place, index := range indices {
		if task := jobspec.TaskID(array.Summary.Id, place); id == task || id == array.Summary.Id {
			indexOf[task] = index
		}
	}
	tasks, err := w.Details(ctx, slices.Collect(maps.Keys(indexOf)))
	if err != nil && !refusedAs(err, connect.CodeOutOfRange) {
		return nil, err
	}
	awaited, counterparts := map[uint64]bool{}, jobspec.Counterparts(array.Spec)
	for task, index := range indexOf {
		after := tasks[task].GetAfter()
		if len(after) == 0 {
			after = counterparts(index)
		}
		for _, d := range after {
			awaited[d.Job] = true
		}
	}
	for _, d := range array.Spec.GetAfter() {
		gatherTasks(awaited, d)
	}
	for id := range awaited {
		ids = append(ids, w.standsFor(id))
	}
	return ids, nil
}

// gatherTasks puts an array that is followed task by task in place of its tasks, if all are awaited. That spares a call for each.
func gatherTasks(awaited map[uint64]bool, followed *tuttiv1.Dependency) {
	indices, _ := jobspec.Indices(followed.Indices) // Other dependencies have none.
	for place := range indices {
		if !awaited[jobspec.TaskID(followed.Job, place)] {
			return
		}
	}
	for place := range indices {
		delete(awaited, jobspec.TaskID(followed.Job, place))
		awaited[followed.Job] = true
	}
}

func (w *circleWalk) awaitedAsAWhole(ctx context.Context, job *tuttiv1.Job) (ids []uint64, err error) {
	s := job.Summary
	for _, d := range job.Spec.GetAfter() {
		if !jobspec.TaskByTask(job.Spec, d) {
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
