package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"tutti/api/tuttiv1"
	"tutti/internal/frontend/inside"
)

func newRequeueCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "requeue [ID...]",
		Short: "Stop running jobs, to run them again",
		Long: `Stop running jobs, and put them back in the queue with their ids and places. They get
SIGTERM and their grace, and run again from the top however they then exit.
In a job, it needs no id and no credential, and works while the schedulers are down.`,
		Example: `  tutti requeue 17000 18001_4
  trap 'save_state; tutti requeue' USR1`,
	}
	hold := cmd.Flags().Bool("hold", false, "do not start again until 'tutti release'")
	askScheduler := asUserVerb(cmd, usualTimeout, func(ctx context.Context, v *userVerb, args []string) error {
		describe := func(job *tuttiv1.Summary) string { return describeJob(job) + "; it will run again" }
		return v.callEach(ctx, args, describe, func(ctx context.Context, id uint64) (*tuttiv1.Summary, error) {
			return v.Requeue(ctx, id, *hold)
		})
	}).RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if own := inside.OwnID(); own != "" && (len(args) == 0 || len(args) == 1 && args[0] == own) {
			answered, err := inside.RequeueOwn(*hold)
			if answered {
				if err == nil {
					fmt.Fprintf(cmd.ErrOrStderr(), "job %s will run again\n", own)
				}
				return err
			}
			args = []string{own}
		}
		return askScheduler(cmd, args)
	}
	return cmd
}
