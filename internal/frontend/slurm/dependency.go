package slurm

import (
	"context"
	"errors"
	"slices"
	"strings"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/frontend/sbatch"
	"tutti/internal/scheduling/jobspec"
)

// updateJobs is scontrol update. A job's new Dependency and TimeLimit take effect together.
func (c *command) updateJobs(ctx context.Context, s *selection, words []string) error {
	keyed := func(want string) func(string) bool {
		return func(word string) bool {
			key, _, _ := strings.Cut(strings.ToLower(word), "=")
			return expanded(key, []string{"jobid", "timelimit", "dependency"}) == want
		}
	}
	change, jobs := slices.IndexFunc(words, keyed("dependency")), slices.IndexFunc(words, keyed("jobid"))
	if change < 0 {
		return c.updateLimits(ctx, s, words)
	}
	if jobs < 0 {
		return errors.New("give the job, as in: scontrol update JobId=17001 Dependency=afterok:19001")
	}
	_, text, _ := strings.Cut(words[change], "=")
	_, ids, _ := strings.Cut(words[jobs], "=")
	s.jobs = splitList(ids)
	var limit limitChange
	if rest := slices.Delete(slices.Clone(words), change, change+1); len(rest) > 1 {
		var err error
		if _, limit, err = parseUpdate(rest); err != nil {
			return err
		}
	}
	return c.update(ctx, s, func(ids []uint64) error { return c.setAfter(ctx, ids, text, limit) })
}

func (c *command) setAfter(ctx context.Context, ids []uint64, text string, change limitChange) error {
	resolving, _, stop := timed(ctx)
	defer stop()
	after, err := sbatch.ParseDependency(text, func(word string) (uint64, error) { return c.Resolve(resolving, word) })
	if err != nil {
		return err
	}
	_, err = client.ChangeAll(ctx, patience, func(ctx context.Context, id uint64) (*tuttiv1.Summary, error) {
		request := &tuttiv1.UpdateRequest{Id: id, After: &tuttiv1.Dependencies{After: after}}
		if array, err := c.addToTasks(ctx, id, change); err != nil {
			return nil, updateError(id, err)
		} else if change.amount != 0 && !array {
			limit, err := change.limitFor(ctx, c.Client, id)
			if err != nil {
				return nil, updateError(id, err)
			}
			request.Limit = &limit
		}
		job, err := c.Update(ctx, request)
		return job, updateError(id, err)
	}, ids)
	return err
}

// addToTasks makes a change with a sign to each queued task of an array, and reports whether the job is one. Its tasks
// have limits of their own, but wait together. So the limits go first, and no task starts with its old one.
func (c *command) addToTasks(ctx context.Context, id uint64, change limitChange) (array bool, _ error) {
	if change.sign == 0 {
		return false, nil
	}
	tasks, err := c.List(ctx, client.Filter{IDs: []uint64{id}, SkipEstimates: true})
	byLimit := map[float64][]uint64{}
	for _, task := range tasks {
		if task.ArrayId != id || !jobspec.IsTask(task) {
			continue
		}
		if array = true; task.State == tuttiv1.State_STATE_PENDING || task.State == tuttiv1.State_STATE_WAITING {
			limit := task.Limit + change.sign*change.amount.Seconds()
			byLimit[limit] = append(byLimit[limit], task.Id)
		}
	}
	if array && err == nil {
		_, err = change.limitFor(ctx, c.Client, id) // It refuses pieces whose limits differ.
	}
	for limit, ids := range byLimit {
		if err == nil {
			err = c.Change(ctx, patience, &tuttiv1.ChangeRequest{Ids: ids, Limit: &limit}).Err()
		}
	}
	return array, err
}
