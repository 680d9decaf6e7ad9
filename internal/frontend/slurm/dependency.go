package slurm

import (
	"context"
	"errors"
	"slices"
	"strings"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/frontend/sbatch"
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
	after, err := sbatch.ParseDependency(text, func(word string) (uint64, error) { return c.Resolve(resolving, word) },
		func(warning string) { c.say("warning", warning) })
	if err != nil {
		return err
	}
	_, err = client.ChangeAll(ctx, patience, func(ctx context.Context, id uint64) (*tuttiv1.Summary, error) {
		request := &tuttiv1.UpdateRequest{Id: id, After: &tuttiv1.Dependencies{After: after}}
		if change.amount != 0 {
			limit, err := change.limitFor(ctx, c.Client, id)
			if err != nil {
				return nil, updateError(id, err)
			}
			if request.AddToLimit = change.sign * change.amount.Seconds(); change.sign == 0 {
				request.Limit = &limit
			}
		}
		job, err := c.Update(ctx, request)
		return job, updateError(id, err)
	}, ids)
	return err
}
