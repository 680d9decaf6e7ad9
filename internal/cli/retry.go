package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"tutti/api/tuttiv1"
	"tutti/internal/scheduling/jobspec"
)

func newRetryCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "retry ID...",
		Short: "Run a failed job again, or an array's failed tasks",
		Long: `Submit again a job that failed, reached its time limit or was cancelled. The site has
kept its scripts, inputs, folder and environment, so you need none of its files.
Of a finished array, the tasks that did not complete run again, with the same indices.

The retry is a new job with an id of its own. Each job has only one retry, so
repeating the command is safe. If the retry fails too, retry that.`,
		Example: `  tutti retry 17000
  tutti retry 18001 --limit 4h
  tutti wait $(tutti retry 18001 --json | jq '.[0].id')`,
	}
	var limit time.Duration
	cmd.Flags().VarP(durationFlag(&limit), "limit", "t", "give every piece this time `limit` instead")
	return asUserVerb(cmd, usualTimeout, func(ctx context.Context, v *userVerb, args []string) error {
		var spent []error
		describe := func(job *tuttiv1.Summary) string {
			if jobspec.Finished(job.State) && job.State != tuttiv1.State_STATE_COMPLETED {
				spent = append(spent, fmt.Errorf("the retry is job %d, which has ended too: to run it again, use `tutti retry %[1]d`", job.Id))
			}
			return describeJob(job)
		}
		err := v.callEach(ctx, args, describe, func(ctx context.Context, id uint64) (*tuttiv1.Summary, error) { return v.Retry(ctx, id, limit) })
		return errors.Join(err, errors.Join(spent...))
	})
}
