package slurm

import (
	"context"
	"os"
	"slices"
	"strings"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/frontend/inside"
)

// requeue is scontrol's verb of that name.
func (c *command) requeue(ctx context.Context, s *selection, jobs []string, hold bool) error {
	if s.jobs = jobs; len(jobs) == 1 && isOwn(jobs[0]) {
		if answered, err := inside.RequeueOwn(hold); answered {
			return err
		}
		s.jobs = []string{inside.OwnID()}
	}
	return c.update(ctx, s, func(ids []uint64) error {
		_, err := client.ChangeAll(ctx, patience, func(ctx context.Context, id uint64) (*tuttiv1.Summary, error) {
			job, err := c.Requeue(ctx, id, hold)
			return job, updateError(id, err)
		}, ids)
		return err
	})
}

// isOwn reports whether a word names the job that this process is in. On a Slurm cluster, it may do so by Slurm's number.
func isOwn(word string) bool {
	task := os.Getenv("SLURM_ARRAY_JOB_ID") + "_" + os.Getenv("SLURM_ARRAY_TASK_ID")
	return inside.OwnID() != "" && slices.Contains([]string{inside.OwnID(), os.Getenv("SLURM_JOB_ID"), task}, word)
}

func isRequeue(arg string) bool {
	return strings.EqualFold(arg, "requeue") || strings.EqualFold(arg, "requeuehold")
}
